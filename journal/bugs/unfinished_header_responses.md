# Unfinished header responses exceeded the memory limit

- **Found by:** a model that tested lying peers.
- **How it showed:** 20 liars each sent almost all of a 4 MiB response to a request for one header, and kept the node above a
  limit of 64 MiB.
- **Cause:** the window reserved the estimated size of a response, but its buffer has the size that the sender declares.
- **Fix:** the transport reports each declared size at once. The bytes above the estimates have a common limit, of the size
  of that for abandoned responses. Past it the node closes the connections whose response is expired or furthest above its
  estimate, and bans none. Large complete header responses that wait for verification are bounded too.
- **Cost:** an honest peer is disconnected if its response does not fit in that limit, which is 8 MiB under a memory limit of
  64 MiB.
- **Tests:** `unfinished_header_responses_stay_within_the_memory_limit`, `checks/regressions/unfinished_header_responses.py`.
