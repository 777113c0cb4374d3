# Slow newcomers stopped new blocks at an idle uplink

**Found by.** A model that tested the network and field reports.

**Symptom.** Beside 24 newcomers with 400 kbit/s, a follower with an unlimited link lost readiness.

**Cause.** At most two new blocks could wait for sockets, each for 1 s. A newcomer's new header waited behind its own history, so
newcomers took both places. Their history also filled the memory that new blocks needed.

**Fix.** Headers are exempt from that count, and clients whose last response took over 1 s are counted apart. New headers and new
bodies each have a sixteenth of the memory to themselves.

**Cost.** A thin uplink may start four pieces a second instead of two. With a flat hash, one more body than before may exceed the
memory for unsent responses.

**Tests.** `slow_newcomers_and_a_fast_follower_are_all_served`, and `checks/regressions/slow_clients_starve_relay.py`.
