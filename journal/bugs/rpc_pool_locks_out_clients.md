# Busy keep-alive clients locked out all others

- **Found by:** a model that tested the fix of [rpc_drops_waiting_calls](rpc_drops_waiting_calls.md), which had caused it for the RPC.
- **How it showed:** beside 400 clients that called `header` in a loop, 80 never got a response, and a new client's `status` hung.
- **Cause:** only a connection that had been inactive for 500 ms was replaced. The API had the same gap, for clients that ask more often than that.
- **Fix:** while a new client waits and no connection is inactive, the next response has `Connection: close`. No admitted call is dropped.
- **Cost:** beyond the limit, keep-alive clients reconnect.
- **Test:** `clients_that_keep_every_connection_busy_do_not_lock_out_another`, and the script of this name.
