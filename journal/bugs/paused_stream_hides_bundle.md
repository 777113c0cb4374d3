# A paused stream hid a later bundle of certificates

- **Found by:** a model that tested the newest code, by reading it.
- **How it showed:** on the state machine, a node never decoded a bundle that all of its peers offered. Other reads could then
  use the paused stream's older denial, and omit those certificates.
- **Cause:** an interval that a stream reads was left to the read, which follows an offer only until it has recovered something.
- **Fix:** from then on, the interval is adopted like any other.
- **Cost:** none.
- **Test:** `paused_stream_does_not_hide_a_later_bundle_of_its_interval`.
