# The RPC closed the connections of calls that it had admitted

- **Found by:** a model tester. Release 0.3.1 has it too.
- **How it showed:** with 400 clients, 350 to 750 of 2,000 `header` calls got a closed connection instead of a result or error -32000.
- **Cause:** at its limit, a listener replaces the connection that has been inactive for 500 ms. The RPC reported no activity, so a call that waited for its
  turn or for peers looked inactive, and so did a client that was reading a block.
- **Fix:** a call guards its connection, and each piece of a response is activity, as in the API.
- **Cost:** calls that can wait for long get error -32000 once they have seven in eight connections, so that they cannot lock out `status`.
- **Tests:** `calls_that_wait_for_their_turn_keep_their_connections`, `checks/regressions/rpc_drops_waiting_calls.py`.
