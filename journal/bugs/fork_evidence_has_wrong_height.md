# `fork-evidence` lacked the height offset of the chain

- **Found by:** a model tester (clients, leads, operator's tools and long histories).
- **How it showed:** on a CometBFT chain from height 5,000, a conflict at 5,020 was written as height 20.
- **Cause:** only logs and responses passed the conversion.
- **Fix:** the file has the chain's heights. A store that has lost its superblock reads the first line back, so that line says `chain height
  #N`, which 0.3.0 skips instead of misreading it.
- **Cost:** none.
- **Tests:** `fork_evidence_has_the_heights_of_the_chain_and_outlives_the_superblock`,
  `checks/regressions/fork_evidence_has_wrong_height.py`.
