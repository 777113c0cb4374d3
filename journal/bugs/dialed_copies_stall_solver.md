# Dialable liars that copy the ids of honest holders stop a rebuild (open)

- **Found by:** a model that tested the rest of [copied_ids_stall_solver](copied_ids_stall_solver.md) on real processes.
- **How it showed:** after a chosen loss of 40%, peeling stalled at 161 of 1,024 symbols. 60 liars in separate subnets, a third of the
  holders, copied the ids with the sparsest remaining droplets, and added errors from one space of dimension 16. `rebuild` exited 3
  after 150 s in 1 of 5 runs; the others took 3 to 9 s. Two further runs with a timeout of 60 s both failed.
- **What did not show it:** independent errors, a dimension of 32, or one false epoch. Those took at most 20 s.
- **Cause, from the code:** these liars withhold nothing and match no prior. Most combinations contain a false droplet, and errors of so
  low a rank satisfy too many parity checks to be found by them.
- **Failed attempt:** a fourth prior, which suspects every holder of a shared id. The first rebuild still exited 3 after 150 s.
- **Considered, and not built:** with every copy of a droplet at hand, the parity checks are linear in the choice between the copies.
  One further liar with an id of its own leaves that system without a solution, and all copies together exceed the 1,536 unverified droplets.
- **Test:** `checks/regressions/dialed_copies_stall_solver.py` fails in some runs.
