# A client that half-closed got an aborted RPC response

- **Found by:** a model that tested the streaming of batches, which had caused it. Responses with blocks had it since they were first streamed.
- **How it showed:** 20 of 20 batches from a client like `nc -N` ended without their last chunk.
- **Cause:** the end of the input was withheld from hyper only until the head of the response existed.
- **Fix:** it is withheld until the body has ended. The API's block reads are still excepted, since a stream need not end.
- **Cost:** the calls of a client that has left continue until a write fails, as in fbac5cc6.
- **Test:** `client_that_half_closes_gets_the_whole_of_a_streamed_response`, and the script of this name.
