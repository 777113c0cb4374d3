# A follower behind nginx was one block behind

- **Found by:** a model tester, with nginx 1.22 and the configuration of `docs/http-api.md`.
- **How it showed:** a stream with `follow=true` lacked the last bytes of each block until the next block was posted. Blocks of 500 bytes
  arrived whole, and those of 5 KB or more did not. On a halted chain the newest block therefore stayed incomplete.
- **Cause:** nginx buffers responses by default. The stream had no `X-Accel-Buffering: no` header, and the manual did not name
  `proxy_buffering off`, with which the blocks arrive whole.
- **Fix:** each response to `GET /v1/blocks` has that header.
- **Cost:** nginx no longer absorbs a stream for a slow client, which then holds it on the node as a direct client does.
- **Tests:** `stream_turns_off_the_buffering_of_a_proxy`, and `checks/regressions/nginx_withholds_newest_block.py`, which needs `nginx`.
