# Clients did not get their status

- **Found by:** a model that tested the clients, and one of an earlier round.
- **How it showed:** an oversized POST ended in a broken pipe, and a half-closed one got no response.
- **Cause:** closing a socket with unread input resets it, and hyper drops a request at the end of the input.
- **Fix:** the input is discarded for up to 10 s after the last response, and its end is withheld from hyper until the
  response [has ended](rpc_batch_after_half_close.md). Block reads are excepted, and hyper's `half_close` is not used: a stream would outlive a client that
  has left.
- **Cost:** a truncated upload ends after the 10 s of a pause, not at once.
- **Tests:** `client_that_sends_an_oversized_body_or_half_closes_gets_its_status`,
  `checks/regressions/lost_http_status.py`.
