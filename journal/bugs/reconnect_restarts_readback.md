# One reconnect restarted a drain's whole readback

- **Found by:** a model that read the code. A protocol test confirmed it, and no process has shown it.
- **How it showed:** a named successor that reconnected was asked for everything again. The slices of 14 TB take 36 hours at 10 Mbit/s, so a home link that
  reconnects daily would never finish.
- **Cause:** the readback belonged to the connection, since a successor may return with an older disk.
- **Fix:** it continues if the successor's hello has the same record. Every release signs a new one, with the time, at each start.
- **Cost:** a virtual machine that is restored with its memory keeps its record. Its announcement must still cover the bodies and slices.
- **Tests:** `readback_continues_after_a_reconnect_unless_the_successor_has_restarted`.
