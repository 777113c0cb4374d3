# Dialable liars that copied the ids of honest holders stopped a rebuild

- **Found by:** a model that tested the rest of [copied_ids_stall_solver](copied_ids_stall_solver.md) on real processes.
- **How it showed:** after a chosen loss of 40%, peeling stalled at 161 of 1,024 symbols. 60 liars in separate subnets, a third of the
  holders, copied the ids with the sparsest remaining droplets, and added errors from one space of dimension 16. `rebuild` exited 3
  after 150 s in 1 of 5 runs; the others took 3 to 9 s. The decoder alone failed on 8 of 8 seeds, and on 7 of 8 with a dimension of 32.
- **Cause:** these liars withhold nothing and match no prior. Most combinations contain a false droplet, and errors of so
  low a rank satisfy too many parity checks to be found by them.
- **Fix:** after 8 failed batches the solver fetches the other copies of its droplets. The difference of two copies is the error, so
  each parity check is linear in the choices between holders, and a few checks determine them (`solve/copies.rs`). That only orders the
  search: the headers still verify each symbol, and only peeling blames.
- **Cost:** a failing search downloads copies until it retains 1.375 droplets for each symbol, within the existing limit of 1.5.
  Nothing changes if no two holders offer the same droplet.
- **Tests:** the four tests with copies in `crates/code/tests/code/solver.rs`, which all fail without the fix, and
  `checks/regressions/dialed_copies_stall_solver.py`. Its 18 rebuilds in six runs took 2 to 3 s each.

## Results

Epochs that the decoder rebuilt in its first search, without exceeding 1,536 droplets. Each row has 20 seeds, 120 honest slices, and
errors of rank 16 unless it says otherwise. Hidden liars have ids of their own.

| Liars | Rebuilt | Longest, s |
| --- | --- | --- |
| 60 copies; also with rank 10 or 32, independent errors, or a false epoch of rank 1 or 1,024 | 20 each | 1.9 |
| 80 copies of 80 ids, or 81 of 27 ids | 20 each | 2.0 |
| 120 copies, half of the holders | 19 | 3.1 |
| 60 copies, and 3 or 15 hidden liars | 20 each | 4.5 |
| 60 copies, and 8 hidden liars | 19; the last in its sixth search | 17 |

As before, no bound on the search is proven.

## What failed

- A fourth prior, which suspects every holder of a shared id. The first rebuild still exited 3 after 150 s.
- The linear system alone rebuilt 7 of 10 epochs beside 3 hidden liars, whose droplets contradict every check that contains them.
  Each batch now defers a random part of the slices.
- With 15 hidden liars that rebuilt only 5 of 12. Recording each differing pair as a failure in the risk model gave 12, since the other
  orders then avoid the copied ids.
- That made the search fetch the uncopied ids too, and exceed 1,536 droplets in 3 of 20 epochs with 80 copies. It now prefers retained
  droplets for 16 batches, but not once they yield only combinations that have failed: that ended a search before it had fetched the copies.
