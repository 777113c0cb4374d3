# A restarted follower omitted certificates that most of its seeds had claimed

- **Found by:** a model that looked for the fixable part of [omission_lasting_pause](omission_lasting_pause.md). The fix of
  [follower_waits_for_retired_seeds](follower_waits_for_retired_seeds.md) caused it, and no release has it.
- **How it showed:** three of five seeds announced further certificates to a restarted `node --output`, and went down before its output
  reached those blocks. After 25 s it wrote 248 of 250 records without their certificate.
- **Cause:** that fix exempted a restarted follower from two rules at once. It ignored the seeds that it had never reached, as it must, and
  also the dialed peers that had left with further certificates.
- **Fix:** those peers are silent witnesses of every output until it has reached the tip. A retired seed claims nothing after the restart, and a
  claim ends once the node holds as much, so the earlier scripts still pass.
- **Cost:** if such peers outnumber the deniers and never return, the output waits until the node is restarted. In the script's network, with the
  holders left down, it had delivered nothing after 70 s. A restart ended the wait and omitted 248 certificates, as any timeout would: the node cannot
  tell a long outage from a departure. `output_of_a_follower_outlives_a_majority_of_claimants_that_never_return` is an expected failure.
- **Tests:** `holders_that_left_before_a_query_are_silent_witnesses_of_a_restarted_follower`,
  `checks/regressions/restarted_follower_forgets_holders.py`.

Closed by the [certificate schedule](../certificate-schedule.md): a block waits for a scheduled certificate, and for no other.
