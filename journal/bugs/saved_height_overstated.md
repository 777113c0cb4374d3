# `saved_height` covered an epoch that was not saved

- **Found by:** a model that tested the system; it wrote none of the code.
- **How it showed:** 70 of 210 holders had false droplets of one epoch only. A node that audited another epoch counted both as
  saved, while `verify --archive` refused the archive. The node also fetched no raw copy of that epoch.
- **Cause:** an audit samples one epoch, and then marked every epoch that the holders that passed *announce*.
- **Fix:** an audit marks only its own epoch. The estimate for the others stays in memory. Early audits take the lowest estimated
  epoch next, and periodic ones stay random. Retention skips an estimated epoch until its own audit fails, or one peer with an archive
  could make a node download all history.
- **Rejected:** auditing every epoch promptly. An audit downloads 0.4 epochs, so each joiner would download 5.6 TB of 14 TB.
- **Cost:** after an import or a join, a node with up to 16 unproven epochs audits each of them, not one. It pauses in between for
  the sum of the last audit's response times; with no pause, 210 importers overloaded three cores. The first pause was 8 times the audit's
  duration, which included its waits for liars, so three epochs took two minutes. 8 times the time until its last sample was no shorter.
  The pause was only half of the cause: a peer that has refused a body gets no request until its retry time, and an audit ended without
  having asked it. It now waits for that time, within its first minute. With more, only its periodic
  audits mark further ones, so **`saved_height` stays null or far below the tip of a long history**. `coverage_margin` has the estimate, and
  `verify --archive` the proof. Such a node repeats one early audit after each start. Marks that 0.1.0 stored do not say
  whether they were estimates, and stay.
- **Tests:** `durability/saved_height.rs` in `cistern-protocol`; `checks/regressions/saved_height_overstated.py`.
