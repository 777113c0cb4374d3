# `verify-proof` trusted validators that retired below the pin

- **Found by:** a model tester (clients, leads, operator's tools and long histories).
- **How it showed:** the genesis validators handed over at height 3, and the pin was at 10. They signed a false child of the pin, and a
  proof without their handover passed.
- **Cause:** the link showed that the block descends from the pin, but the validators came from whichever handovers the proof listed.
- **Fix:** the link of a block above the pin starts at the last handover at or below it, or at height 0, and the validators at the pin come
  from those headers. Each transition among them is checked, since a CometBFT id does not cover it. Above the pin, the certified handovers
  must be those of the link, or a handover of an abandoned branch would admit other keys. [The options](../pinned-block.md#proofs).
- **Cost:** such a proof grows by the headers between that handover and the pin: at most 256 on a CometBFT chain, and 47 bytes for each
  block of the term in the standard ledger, so 329 MB for 7 million blocks without a handover. The node reads the link twice. The reference
  ledger is unaffected. With a pin that is no handover, 0.3.0 refuses the new proofs above it, and this release refuses those of 0.3.0. Both
  accept both without a pin.
- **Tests:** `validators_that_retired_below_the_pin_prove_no_block`, `handover_of_another_branch_proves_no_block_above_the_pin`,
  `link_that_hides_a_handover_below_the_pin_is_refused`, `checks/regressions/pinned_proof_trusts_retired_validators.py`.
