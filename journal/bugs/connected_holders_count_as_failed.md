# Connected holders counted as failed dials

- **Found by:** a model that read the code. It showed in the protocol's test harness.
- **How it showed:** a node with a coverage alarm connected to enough new holders, and started no audit that would end the alarm.
- **Cause:** the list of known holders took each outbound connection that was over a second old for a slow dial. It also looked up an
  inbound connection by its source port, so a read could dial a holder that was connected already.
- **Fix:** a connection is slow only until the peer's first announcement, and is looked up by its listening address.
- **Cost:** none.
- **Test:** `connected_holders_count_toward_the_audit_that_ends_an_alarm`. The second dial has no test.
