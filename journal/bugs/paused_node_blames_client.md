# A paused node blamed its clients

- **Found by:** a model tester.
- **How it showed:** after a `SIGSTOP` of 13 s, a valid POST got 408, "no byte of the request body arrived". After 31 s, a connection whose
  request head was under way was closed too.
- **Cause:** the timeouts counted the pause, and expired before the node had read its sockets again.
- **Fix:** `running_time.rs` counts time in steps, and at most 300 ms for each. It times the head and the body of a request, the final drain of a
  socket, the lag of an upload, the hold time of each budget, a blocked stream, the replacement of inactive connections, and the RPC's responses.
- **Cost:** the API wakes five times a second while it has a connection, and so does each pending timeout. On a host that runs the node less often,
  they last longer.
- **Not changed:** the timeouts of peers, of a signer command and of an archive's disk. Each is followed by a retry.
- **Tests:** `pause_of_the_node_fails_no_request_of_a_client`, `timeout_omits_a_pause_and_still_expires`. Only the head and the body have a test on processes.
