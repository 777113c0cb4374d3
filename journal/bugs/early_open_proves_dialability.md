# An undialable node took a simultaneous open as proof that it is dialable

- **Found by:** a model, asking why undialable joiners on [500 machines](../stampede-time.md) had no introduced holder, while simulated ones had 10 to 15.
- **How it showed:** among 16 dialable and 64 undialable processes with no load, 5 undialable ones reported `is_dialable: true` within 70 s. Such a node
  makes no offer and opens no socket for an introduction for 15 minutes, and its partners dial it in vain. On the machines, 46% of the undialable returning
  nodes never logged that peers cannot dial them. The samples do not have the status field, so the share that was affected there is unknown.
- **Cause:** the two sides get an introduction at different times, and one may decline it. If the other side's SYN then reaches the listener, the
  connection looked like any inbound one. The test network's undialable nodes admit that SYN, as a full-cone NAT does. A router that filters by address does not,
  and neither does the simulator, so part of the machines' gap came from the emulation. On any network, a full dialable joiner also refused the holder that it had requested.
- **Fix:** the hello of an introduced connection has bit 24. The receiver treats the peer as introduced, gives it an introduced slot once its own introduction
  arrives, and closes it after 5 s otherwise. A requested peer may end an unexpired lease.
- **Check:** the same 80 processes then had no such node in 80 s.
- **Left:** earlier releases send no such bit.
- **Tests:** `open_that_precedes_its_introduction_proves_no_dialability`, `false_claim_of_an_introduction_takes_no_introduced_slot_and_is_closed`,
  `full_joiner_admits_the_holders_that_it_has_requested`.
