# A rebuild on a very slow link discards most of its download (open)

- **Found by:** a model that reproduced [slow_link_false_unavailable](slow_link_false_unavailable.md).
- **How it showed:** behind `tc` at 256 kbit/s, a newcomer verified 0.8 of 15 MB in six minutes, and at 128 kbit/s no droplet. In the
  simulator an epoch of 64 droplets took 1.7 times its size at 256 kbit/s and 3.9 times at 128, and did not end in 9,000 s at 64.
- **Cause:** the window holds at least 32 droplets, and silent requests do not count in it. So many connections share the link that
  some get no byte for 45 s. They are closed, and their partial droplets are lost.
- **Fix:** none was tried. It needs a window below 32 droplets that silent liars still cannot fill. An epoch takes over two hours
  on such a link in any case.
- **Test:** `rebuild_at_64_kbit_s_verifies_a_quarter_of_its_download`, which is expected to panic.
