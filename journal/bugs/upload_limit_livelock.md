# With an upload limit, every client was disconnected before its response ended

**Found by.** A model that tested the network and field reports.

**Symptom.** With `--upload-limit 1Mbit/s --memory-limit 64MiB`, 16 newcomers got no history.

**Cause.** When unsent responses filled their memory, the server disconnected the client of the oldest one that was over 4 s old.
On a shared uplink all were that old, and the oldest was the nearest to its end.

**Fix.** The transport reports the bytes that each socket takes (`Event::SendProgress`). A client is disconnected only if it drains
nothing, or is much slower than the client that waits (`serve/budget.rs`). Slow clients share half of the memory.

**Failed attempts.** One replacement every 30 s where all responses are equally slow let 24 readers of 100 bytes/s keep a fast
client out for minutes. A threshold for "slow" that followed the typical duration let slow readers raise it.

**Cost.** A client that never reads holds its response for at least 10 s instead of 2. History has 7/8 of its former memory. Where
responses take over 40 s, each new client may still displace one from the slower half.

**Tests.** `upload_limit_disconnects_no_client`, `very_low_upload_limit_completes_responses`, `slow_readers_do_not_hold_the_budget`,
and `checks/regressions/upload_limit_livelock.py`.
