# Whether holders keep up with churn

The first churn model divided all joins' bytes by all honest uplinks, and got 1.27 Mbit/s a node at 14 TB. That mean hides three
things: a joiner can use only the holders of its own id, relay takes part of each uplink first, and history grows by 12.6 TB a year.
`cistern-sim supply` follows each copy as a fluid. A packet simulation of a year at 40,000 nodes is out of reach; this takes seconds.

Ids of 1,024 that end the year without an honest holder, in `scenarios/churn/year-routers.toml` with seed 23:

| History at the start | Undialable; simultaneous opens that succeed | Median uplink 8 Mbit/s | 12 | 16 | 20 | 40 |
| --- | --- | --- | --- | --- | --- | --- |
| 14 TB | 75%; half | 11 | 0 | 0 | 0 | 0 |
| 14 TB | 87%; half | 10 | 0 | 0 | 0 | 0 |
| 14 TB | 75%; none | 447 | 14 | 1 | 0 | 0 |
| 77 TB | 75%; half | 1,024 | 920 | 107 | 10 | 0 |
| 77 TB | 87%; half | 1,024 | 926 | 137 | 11 | 0 |
| 77 TB | 75%; none | 1,024 | 1,022 | 929 | 499 | 9 |

Runs that lose any id, of six (seeds 23 to 25, 75% and 87%):

| 14 TB, 10 Mbit/s | 14 TB, 12 | 77 TB, 24 | 77 TB, 28 | 77 TB, 32 |
| --- | --- | --- | --- | --- |
| 3 | 1 | 5 | 3 | 1 |

- **The wrong guess was that the mean decides.** At 8 Mbit/s the spare uplinks are about twice the joins' demand at the end of the
  year, and ids are lost anyway. An id with few holders copies slowly, its joiners share what is left, and its holders leave before
  any copy ends.
- **Undialable holders matter about as much as a doubled uplink.** Compare the rows without simultaneous opens.
- **A lost id is no lost history,** which takes only 200 of the ids. It costs a mint by a full rebuild. The model leaves out mints and
  further draws, so that an id stays lost, and it lets no unfinished copy serve. Each of those should lower the uplink that is needed.
- **No schedule helps at 77 TB and 8 Mbit/s.** Joins ask 6.9 Mbit/s of each honest node there, and relay leaves 4.8 on average.

The model ignores certificates' shards, except through `--slice-join-ratio`, and assumes that a joiner finds every holder that it can
connect to.
