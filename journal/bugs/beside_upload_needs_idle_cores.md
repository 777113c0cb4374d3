# The script `beside_upload` fails on saturated cores

- **Found by:** a model that ran the regression scripts. It failed once, and so did `flat_hash_relay_collapse`.
- **Runs:** with a release build on 3 cores of an overloaded host, one copy passed 3 of 3 times. With four copies at once, 14 of 21
  runs failed, and 3 more could not set up their delay.
- **Likely cause:** the link is emulated with 400 Mbit/s of cross traffic and `tc tbf`, which take CPU time. Four copies left no idle
  time, and each node waited for a core for 60 to 86 of 130 s. In the worst runs the four plain TCP uploads had megabytes unsent, and
  the link still carried only about half of its rate. A fault of the node under such load was not ruled out.
- **`flat_hash_relay_collapse`** passed 8 of 8 runs on the same saturated cores, so its failure is unexplained.
- **Fix:** none. Give the script cores of its own.
