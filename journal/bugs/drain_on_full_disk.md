# A node with a full disk could not be drained

- **Found by:** a model that attacked the first fixes of the drain, which had caused it.
- **How it showed:** a follower whose disk had filled within an epoch proved that epoch saved, and then waited for the audit of its slices until the timeout.
- **Cause:** no audit starts while the node fetches a slice, and that epoch's could never be written.
- **Fix:** a drain abandons every missing slice but the lost ones and those of epochs with bodies in the custody. A proof thus ends the fetch. The status names
  a local error.
- **Cost:** none.
- **Tests:** `node_that_cannot_store_the_slice_of_its_last_bodies_is_drained`.
