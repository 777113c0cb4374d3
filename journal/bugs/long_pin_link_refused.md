# `verify-proof` refused a long proof that a node had written

- **Found by:** a model tester (clients, leads, operator's tools and long histories).
- **How it showed:** the proof of a CometBFT block 860,000 heights below the pin exceeded the limit of 320 MiB. Many handovers did the same.
- **Cause:** `verify-proof` and `get --proof` held the whole proof in memory, under limits that were chosen for the reference ledger.
- **Fix:** `verify_proof_chunks` checks the link and the handovers as they arrive, and keeps only the headers after the last handover. `get
  --proof` copies the response, or a file in its data directory, to its output.
- **Cost:** a `get --proof` that fails during the transfer has written a part, and exits 1.
- **Tests:** `blocks_below_at_and_above_a_pin_have_proofs_in_chunks_of_any_length`, `proof_of_any_length_is_verified`,
  `checks/regressions/long_pin_link_refused.py`.
