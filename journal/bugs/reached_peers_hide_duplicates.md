# Dialed peers that hold nothing hid duplicates

- **Found by:** a model that read the fix of [skewed_ids_saved](skewed_ids_saved.md); it wrote none of the code.
- **How it showed:** 300 distinct ids and 250 holders of one id are not saved. They were once the node had also dialed 207 `rebuild`
  commands or joiners. A 40% loss of the real holders leaves 80 ids.
- **Cause:** every disconnected peer that a dial had reached counted in the distribution of the ids.
- **Fix:** the address book notes which epochs each peer last announced, and only holders of the epoch count. A temporary peer holds
  none. One that followed the chain also counts for later epochs, or a node beside liars would have to dial 2,000 peers for each.
- **Cost:** the note is not saved, so a restarted node beside a third of liars on one id dials those peers again.
- **Bugs in the fix:** it [forgot duplicates at a restart](restart_forgets_duplicates.md), and counted
  [holders that had left](departed_holders_dilute_duplicates.md).
- **Tests:** `disconnected_peers_outweigh_duplicates_only_if_they_are_holders`. It also
  [showed on processes](rebuilds_dilute_duplicates.md). The counts above were computed.
