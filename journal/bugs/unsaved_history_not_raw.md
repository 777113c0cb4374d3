# Unsaved history can exist only as slices (partly fixed)

- **Found by:** a model that compared the documents.
- **How it showed:** 130 nodes import an epoch, and 40% of them leave. The other 78 cannot rebuild it, and only the archive has it.
- **Cause:** `import` keeps only a slice of each sealed epoch. A node [fetches an unsaved epoch raw](slice_join_drops_unsaved_epochs.md)
  only if a peer offers it so.
- **Fix:** [importers rebuild it and keep it raw](#the-fix-attempt-1-with-five-conditions).
- **Tests:** `checks/regressions/unsaved_history_not_raw.py`, `saving_importers_download_nothing.py` and `drain_imported_history.py` beside it,
  the protocol tests in `durability/imports.rs`, and `a_node_keeps_every_unsaved_epoch_although_false_claims_would_save_it`.

## Attempt 1: rebuild the epoch and keep it raw

A patch made a running node rebuild each epoch that its census finds unsaved and that has enough droplets,
and store it raw. **It passes the script:** all 130 nodes hold the epoch raw, and the newcomer rebuilds it from 78.

It was rejected in that form because it gives up the 1.5% in ordinary use:

- 210 nodes imported two epochs with random ids, as the manual of 0.1.0 describes, and had 183 distinct ones. Every node began to
  rebuild. After 80 s they had downloaded 75 times the history, and the first directories held 55% of it, on their way to 100%.
  A newcomer's rebuild did not finish in 30 s on the overloaded cores; without the patch it takes 1.3 s.
- Every network that is built by imports passes through that range of 86 to 264 nodes. The manual tells operators to import on about
  130 and let the others join. Each of the 130 would fill its disk, and so would each joiner before it is ready, although those joiners
  are what saves the history.
- A node cannot tell history that was never saved from history whose holders have left, since it marks only the epochs that it has
  audited. A shrinking network would therefore fill its disks where it now repairs within the 1.5%.
- With 14 TB it protects nothing. The adversary picks the 40%, so over 40% of the nodes must keep each epoch: 5.6 TB a node.

A reviewing model held that the data should win here too, within the disk space.

## Attempt 2: repair at once

Repair droplets fit in the 1.5%, and 78 nodes with them have 1,170 droplets for 1,024 symbols. The script's network was made to audit
just after its start, which it otherwise does after 18 minutes to 3 hours.

| Epochs and blocks | Result |
| --- | --- |
| 64 MiB, 1 MiB | All 130 nodes repaired within a minute, and **the newcomer rebuilt from 78**. Each node downloaded 1.3 times the history. |
| 5 MiB or 32 MiB, 64 KiB | No node minted a droplet, since headers and certificates take the rest of the 1.5%. The script still fails. |

So in 0.2.0, 130 importers with large blocks survived that loss from their first periodic audits on. They no longer do: nodes now
repair only history that was once saved, so that a network can [start from an archive](../archive.md). An earlier audit was not
adopted. It gives no bound against a chosen loss, and does not fix the script. At `--repair-limit`, 14 TB take longer than the audit's
delay by orders of magnitude, and each small network would repeat its history's download on every node while it starts.

## The fix: attempt 1 with five conditions

| Condition | The cost of attempt 1 that it removes |
| --- | --- |
| The directory has run `import`, or is of an earlier release, which did not record that. | A joiner of a shrunken network has no mark, and would store all history. |
| The node's own marks and estimates never found the epoch saved, and no manifest key signed it as archived. | A shrinking network still repairs within the 1.5%. |
| A second census finds no more slices than the first. The delay is that of an early audit after one backoff: 10 to 15 s with epochs of 5 MiB, 5 to 9 minutes by default. | A network that is starting downloads nothing. |
| All those epochs fit on the disk. | No importer starts to fill disks with a part of 14 TB. If one has room for all, the others fetch what fits. |
| The rebuilds keep `--repair-limit`. | Newcomers, which are what saves the history, keep their share of the uplinks. |

The rest is existing machinery. The decoded epoch is challenged before it is written, like a partly raw one, so a wrong census stores nothing.
Once any node offers it raw, the others fetch the bodies, which costs less than their own rebuild. The ordinary proof prunes it.

The unchanged script passes: all 130 nodes held the epoch raw, and the newcomer rebuilt it from 78 in 0.2 s. Of 210 importers that started in seven waves
4 s apart, none rebuilt anything. What remains of the cost is intended: a network that stays at 86 to 264 nodes keeps all history on every node, as it does
with posted blocks.

The first version counted droplets within the subnet caps, so a network in one site, which can never save, never rebuilt. The slices of the address
book now count too.

A node whose census finds too few droplets looks again only at its periodic audit. The importer that completes them starts later, and so finds them.

False claims can restart the delay only by raising the highest count so far, so at most until they would save the epoch. From there, audits that keep
verifying too few holders make it unsaved. Peers' repair droplets do not count as a sign that it was once saved, although they do for repairs: 0.2.0 mints
them for unsaved history, and one liar could else veto the rebuild.

Letting `import` keep the bodies was rejected. It needs no download and also covers under 86 nodes, but every importer of a network that does save
would write all history first.

Thirty scripts use 100 to 180 importers as a cheap source of coded history. They now set `--raw-imports false`, or they would test raw fetches.

## What no fix can do

If each of `n` nodes stores 1.5% of history, 60% of them store `0.009 n` of it. Under 112 nodes that is less than the history, with any
code. A smaller network must break the 60% or the 1.5%. Between that and 200 slices, a bound within the 1.5% would take dense repair
droplets, for which every node decodes all history. That is a new code, and was not built.

For posted blocks the node may have the only copy, so the 1.5% yields. An import never changes its input, and nothing calls that
history saved: `import` says so, `saved_height` stays null, `coverage_alarm` is raised, and `verify --archive` exits 3. The archive is
the raw copy. `import` itself has no network, so it cannot keep bodies only where they are unsaved: it would store 100% on every importer.

## The other limits

- **8 epochs that a minority offers.** That limit applies only while the known peers' claims would save the epoch. Holders that claim
  it falsely and do not answer look like honest ones in a stampede. With no limit, one peer with an archive would fill the disks of a
  saved network in each stampede. The minority itself keeps its copies, since it gets no proof.
- **Disk space.** A node cannot keep what does not fit, and raises `tail_alarm`.

The limit of 8 epochs is [closed](../drain.md).

## Retiring an importer

The first drain covered only raw data, so an importer drained with exit code 0 although its epochs were not saved. Operators who followed the
procedure could have retired nodes until no rebuild was possible. Such a slice now needs a named successor with the same id, which sends it
back. A successor with a new id would keep the count of slices too, but the leaving node could neither check its bytes nor know that the id is new.

Saved epochs need no successor. An audit's estimate counts for that, since a mark for each of 55,000 epochs takes an audit of each.

`drain_imported_history.py` retires 40% of the importers by the procedure, and requires a rebuild without the archive, and that no command
calls the epoch safe. It first replaced `unsaved_history_not_raw.py`, which kills them, and the bug was called closed. An independent check
by a model refuted that: a drain to a successor with the same id loses no slice, and an unplanned loss of 40% still loses the history.

The first version failed it, and called a running successor "not connected". The guess was that trimming closed the successor's connection. In fact
the readback computed a droplet's size as the epoch's bytes over its symbols, without the proofs (5,120 for 5,440), and the transport closed the
connection at each longer response. The protocol's test executor does not enforce that limit. The size now comes from the epoch's layout.

## Still open

An independent check by a model refused to call the row closed. The rebuild takes time, and history that fits on no importer's disk, such as 14 TB, is never rebuilt. The issue named neither
as a limit. The check also found that all importers rebuilt the same epoch, and that the new field of the superblock had shifted the later ones, so that a record of the
day before read as damaged. The epoch is now drawn, and the field is last and optional.

A second model reread that. The bound under 112 nodes holds, but a script could show the loss, by killing 40% before the rebuild or on disks too small for it; only for history that fits would keeping the bodies in `import` pass it.
