# Unsaved history can exist only as slices (open; no safe fix)

- **Found by:** a model that compared the documents.
- **How it showed:** 130 nodes import an epoch, and 40% of them leave. The other 78 cannot rebuild it, and only the archive has it.
- **Cause:** `import` keeps only a slice of each sealed epoch. A node [fetches an unsaved epoch raw](slice_join_drops_unsaved_epochs.md)
  only if a peer offers it so.
- **Tests:** `checks/regressions/unsaved_history_not_raw.py` and `a_node_keeps_every_unsaved_epoch_although_false_claims_would_save_it`,
  both expected failures.

## Why no fix keeps both promises

If each of `n` nodes stores 1.5% of history, 60% of them store `0.009 n` of it. Under 112 nodes that is less than the history, with any
code. This code needs 69 nodes after repair, so 115 before the loss, and has its bound from 200. A smaller network must break the 60%
or the 1.5%.

For posted blocks the node may have the only copy, so the 1.5% yields. An import never changes its input, and nothing calls that
history saved: `import` says so, `saved_height` stays null, `coverage_alarm` is raised, and `verify --archive` exits 3. The archive is
the raw copy. Each way to add another breaks the 1.5% where it matters:

| Fix | Effect |
| --- | --- |
| `import` keeps all bodies until the running node has a proof. | It has no network, so it does the same where history is long saved. Each importer then stores 100%, and needs a second 14 TB beside its archive. |
| A running node rebuilds each unsaved epoch that nobody offers raw, and keeps it. | It helps only from 86 importers on, and only if over 40% of all nodes keep each epoch, since the adversary picks them. Every network that is built by imports passes through that range. Each of its nodes would download 14 TB or fill its disk, and so would each joiner before it is ready, although those joiners are what saves the history. |
| `import` refuses until the network has saved the history. | No network could start from an archive. |

Neither of the first two was built.

## The other limits

- **8 epochs that a minority offers.** That limit applies only while the known peers' claims would save the epoch. Holders that claim
  it falsely and do not answer look like honest ones in a stampede. With no limit, one peer with an archive would fill the disks of a
  saved network in each stampede. The minority itself keeps its copies, since it gets no proof.
- **Disk space.** A node cannot keep what does not fit, and raises `tail_alarm`.

## Review by a second model

The argument for `import` shows an impossibility only below about 115 nodes. Above that it shows a cost, so a fix is left to try.
