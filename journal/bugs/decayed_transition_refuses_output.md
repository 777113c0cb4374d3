# A flipped bit in a transition made an output unrepairable

- **Found by:** a model that tested clients, on fbac5cc6.
- **How it showed:** after one bit changed in a voting power of a CometBFT record, every start exited 1.
- **Cause:** the block's id does not cover its transition. The next record thus still named the damaged one as its parent, and the scan took a header with
  a child for a block of another chain.
- **Fix:** the scan compares ids. A record with the true id is the true block, whatever else in its header differs.
- **Cost:** none.
- **Tests:** `output_is_repaired_after_a_flipped_bit_in_a_transition`, `checks/regressions/decayed_transition_refuses_output.py`.
