# Responses that started at the same time exceeded the memory limit

- **Found by:** a model that tested the fix of `unfinished_header_responses.md`.
- **How it showed:** 32 connections of one host each declared a header response of 4 MiB and sent one byte. The node grew
  to 82 MiB under a limit of 64, and to 276 MiB with 128 connections.
- **Cause:** the first byte of a payload makes a huge page resident. The protocol closes the senders of oversized responses
  only after a batch of the transport, and a batch counted the bytes read, not those allocated.
- **Fix:** a batch also ends once the payloads that it has started have 2 MiB.
- **Cost:** more batches while many large responses start.
- **Tests:** `batch_ends_with_the_start_of_a_large_payload`, `checks/regressions/simultaneous_response_starts.py`.
