# A follower behind nginx is one block behind

- **Found by:** a model tester, with nginx 1.22 and the configuration of `docs/http-api.md`.
- **How it showed:** a stream with `follow=true` lacked the last bytes of each block until the next block was posted. Blocks of 500 bytes
  arrived whole, and those of 5 KB or more did not. On a halted chain the newest block therefore stays incomplete.
- **Cause:** nginx buffers responses by default. The stream has no `X-Accel-Buffering: no` header, and the manual does not name
  `proxy_buffering off`, with which the blocks arrive whole.
- **Fix:** none yet.
- **Test:** `checks/regressions/nginx_withholds_newest_block.py`, an expected failure. It needs `nginx`.
