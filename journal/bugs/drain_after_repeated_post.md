# Part of an epoch kept a drain from ending

- **Found by:** a model that tested the operator's tools, durability, leads and field reports.
- **How it showed:** an importer that was sent one block again could not be drained to another importer.
- **Cause:** successors fetch only the epochs that a peer offers whole.
- **Fix:** a full node fetches a leaving peer's part if the known peers are too few to save that epoch. Elsewhere the leaving node rebuilds and proves
  it.
- **Cost:** the successor keeps that part until the epoch is saved. One of 0.3.0 does not fetch it.
- **What failed:** the first version counted the holders of the four lowest offered epochs, so a liar's offers could displace all others. Peers and epochs are
  now drawn (`leaving_peer_that_offers_many_parts_does_not_block_the_part_of_another`).
- **Tests:** `part_of_an_epoch_is_fetched_only_from_a_leaving_peer_and_among_too_few_holders`.
