# Liars that copied the ids of honest holders stopped the solver

- **Found by:** a model that tested the core on real processes.
- **How it showed:** after a chosen loss of 40%, peeling stalled at 252 of 1,024 symbols. Four hosts with 30 inbound keys each claimed the
  ids of the 120 honest holders, and corrupted each droplet that peeling cannot verify. `rebuild` exited 3 after 150 s with no block.
- **Cause:** the solver recognizes most liars by the singletons that they withhold. A copy of an honest slice has no further singleton,
  so these liars looked like the honest holders, and nearly every combination had a false droplet.
- **Fix:** the solver's suspicion gets a prior, which changes whenever a search ends with nothing after the epoch's deadline, or the decoder
  restarts: first the inbound holders, then those that share an address group, then nobody again. It only orders the search.
- **Rejected:** a fixed prior, which would help dialable liars in many subnets against honest holders behind NAT or at one site.
- **Result:** 4 hosts with 30 keys took 28 and 30 s, 10 with 30 keys 18 s, and 60 with one key 47 s, on a loaded machine. Without liars it takes 3 s.
- **Cost:** a wrong prior wastes one search. Each epoch starts with none, so each is delayed.
- **Not covered by the priors:** liars that the node has dialed, each in a subnet of its own, match no prior. Two differing copies of a droplet prove that one
  source lies, but not which. A prior also has no effect if over
  three quarters of the sources match it equally, since the least suspected quarter counts as clean.
- **The rest** is fixed in [dialed_copies_stall_solver](dialed_copies_stall_solver.md). With that, 4 hosts with 30 keys took 6 and 10 s.
- **At the limit, with the priors alone:** with 70 inbound liars in separate subnets, 37% of the holders, 3 of 19 runs timed out at 60 s, against 6 of 9 before.
- **Tests:** `exhausted_solver_suspects_inbound_holders_shared_groups_and_nobody_in_turn`, `checks/regressions/copied_ids_stall_solver.py`.
