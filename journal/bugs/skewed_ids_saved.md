# Skewed slice ids counted as saved

- **Found by:** a model that read the fix of [duplicate_holders_loss](duplicate_holders_loss.md). It was computed, since it takes
  thousands of nodes.
- **How it showed:** 400 ids of 20 holders, 400 of one and an id of 5,000 were saved. A chosen 40% loss leaves 154 ids, and the
  adversary has so many choices that no bound holds.
- **Cause:** `is_loss_tolerated` compared the counts with a fitted line. That line let a third of liars on one id stop all pruning, so
  it had an exception for 3/8 of the holders, which did not check the other counts. The line was also too strict: 42 holders of one
  id stopped pruning beside 400 honest nodes.
- **Fix:** `loss_bound.rs` computes the bound itself for the observed counts, with no exception.
- **Tests:** `skewed_holder_counts_are_not_saved_although_most_ids_are_held`,
  `holders_of_one_id_stop_no_prune_while_the_loss_bound_holds`, `every_sample_of_a_large_network_with_random_ids_is_saved`; in
  `cistern-durability`, `every_tolerated_distribution_of_ids_holds_the_bound`.

## The proof

Id `i` has `c_i` holders, and `S` is 60% of their sum.

1. A loss destroys an epoch only if all survivors [miss](../sixty-percent-promise.md) one non-empty set of symbols. A slice misses a
   set of `w` symbols with a probability of at most `p_w`, independently of other ids. The highest is `p_1` = 0.2276.
2. For one set, the ids that miss it must have `S` holders. By Chernoff, that has a probability of at most `exp(-E(p_w))`, where
   `E(p) = t S - Σ ln(1 - p + p exp(t c_i))` for **any** `t ≥ 0`. An imprecise search for `t` can therefore only refuse more.
3. Liars are no survivors, and the honest holders of an id are at most `c_i`. Lower counts only lower that probability, so the
   liars' choice of ids does not matter.
4. The rule requires `E(p) ≥ R(p) = 39.2 + 120 ln(0.228 / p)` for every `p` from 2⁻¹² to 0.228, which contains every `p_w`. `E` grows
   as `p` falls. So a margin `m` at `p` covers the range down to `p exp(-m / 120)`, where the rule evaluates `E` again.
5. The probability that any 40% loss destroys any of 55,000 epochs is then at most `55,000 Σ_w C(1024, w) exp(-R(p_w))` = 6.4e-10,
   whatever the counts. `cistern-durability duplicates` computes that sum from the code's degree table.

The rule also requires that the worst loss leaves 120 ids, as it does of 200 distinct ones. That keeps the case in which the 40% stay
and lie at no fewer honest slices than the solver was tested with.

Where this test fails, an epoch is still saved with one more verified slice for each of the first 100 duplicates, and three for each
two further ones. `surcharge_for_excess_duplicates_holds_the_bound` checks that with all duplicates as useless survivors.

## What it assumes

The counts include the [announced holders](reached_peers_hide_duplicates.md) that the node has dialed and not challenged, since it
connects to only 400 at once. One that lacks the epoch, or has [left within the hour](departed_holders_dilute_duplicates.md), counts toward
the 40%, like a liar.

## Cost

An evaluation takes about 20 exponentials for each distinct count, a few times over. Where `E` is within 0.5 of `R`, the rule refuses.
[duplicate_ids_block_prune](duplicate_ids_block_prune.md) has the number of liars that can stop pruning.
