# Where the time goes in the full-size stampede, second table

## Question

[The first table](stampede-time.md) led to changes in introductions, in the order of service, in the fetch of a sealed epoch and in the timing of proofs. Scaled copies in the simulator gain from each, but
they have little idle uplink, cannot save the new epoch, and missed a bug that only real sockets show. Do the changes hold with 6,000 processes: do the idle uplinks fill, do joiners stay under the cap, do holders stay ready,
and what then limits the p99? As before, the scenario's 500 machines are the smallest set that answers it.

The first run, of 0a1b9987, showed two regressions that no scaled copy had shown. A second run asks whether their fixes hold at that size, and what they cost the joiners.
