# Slow clients throttle a server with an idle uplink (open)

- **Found by:** a model that tested [the limit on a server's load](unbounded_slots_starve_followers.md). Release 0.3.0 has it too.
- **How it showed:** a server's only peers were 24 newcomers with full downlinks of 1 Mbit/s. A newcomer with an unlimited link got 65 KB/s.
- **Cause,** from the code: the first five peers echo the server's probes, and no later one replaces them. The queues of their downlinks count as the server's own.
- **That limit has a cost here.** With five idle followers as well, a fast rebuild of 35 MB took 3.0 s at the mean and 10 s at worst, against 1.9 and 3.3 s before it
  (30 rebuilds each, on shared cores). On contended cores, 3 of 6 runs had one of over 20 s, against none. `is_byte_limited` may keep the slots from growing.
- **Fix:** none was tried yet.
- **Test:** `checks/regressions/slow_clients_throttle_idle_server.py`, which is expected to fail.
