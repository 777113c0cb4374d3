# Verifying a network's history without downloading it

`verify --network` must show for each epoch that enough holders have correct slices.

| Option | Cost for each epoch | Result |
| --- | --- | --- |
| Whole droplets, checked against the manifest | 52 MB | rejected |
| An audit | a third of the epoch | kept as the fallback for holders of release 0.2.0 |
| Linear consistency between droplets | not measured | rejected |
| One 1 KiB BLAKE3 chunk with its proof | about 1.7 KB for each holder | chosen |

Measured with 24 processes, 8 of them lying, and 379 epochs of 16 MiB: 5.8 s without delay and 11.3 s at a round-trip time of 100 ms, including the header and manifest sync.

`checks/regressions/verify_rate.py` has the same nodes with 2,000 epochs of 10 MB at 100 ms. One run, with the network and the check on two cores:

| Check | One epoch | All | CPU | Further epochs a second |
| --- | --- | --- | --- | --- |
| `--network` | 5.6 s | 41.9 s | 8.4 s | 55 |
| `--archive`, including 20 GB of sparse file read twice | 1.2 s | 60.3 s | 27.0 s | 34 |

`--archive` has since come to need [a whole droplet of each epoch](bugs/one_delivery_covers_withheld_epoch.md). With 400 epochs on two shared cores, one run each,
that lowered its rate from 26.6 to 21.3 epochs a second. Both miss the script's 30, which was not run at its own size.

The rate with 200 holders, which is that script's control, was not measured. With 330 nodes on two cores, three epochs took 9 s.

With 280 nodes on 240 ids and no manifests, the fallback audit proved an epoch in 15 s, and found it at risk once one id had left. Its
message then said that 239 of 279 claims had passed, which counted holders against slices; it now subtracts the duplicates.

## As built: the checks

Both commands challenge the holders of every sealed epoch, and apply [the rule](../docs/durability.md#the-rule) that a node applies before it prunes.
They need no running node. They exit 0 only if each epoch passes, and 3 if one does not.

```sh
cistern verify --network --genesis genesis.toml --peer seed.example:7410 --work-dir check
cistern verify --genesis genesis.toml --peer seed.example:7410 --archive archive/*.blocks
```

| Command | Checks each sample against | Download for each epoch | Verdict |
| --- | --- | --- | --- |
| `--archive` | The archive's bodies | 256 bytes and a whole droplet from each holder | `saved`, which also covers the certificates, or `not saved` |
| `--network` | The epoch's [manifest](../docs/manifests.md) | 1.7 KB from each holder, and the manifest | `safe`, `at risk` or `not checked yet` |
| `--network`, where that gives no proof | The headers, by an [audit](../docs/monitoring.md#coverage) | About a third of the epoch | The same |

`--network` says how many epochs rest on manifests, whose signers it trusts. **Delete an archive only after `--archive`.** Holders of
release 0.2.0 cannot answer a sample for a manifest, so while they are needed each epoch takes an audit. Certificates are not checked.

- `--from-epoch` and `--until-epoch` select a range. With the first, an archive may start at any block up to that epoch, and the earlier
  headers come from peers. Without the second, `--network` needs a recent tip.
- `--work-dir` keeps the headers and the proofs, so the same command resumes for a day after a kill or an error, and proves one epoch again. A first
  version also kept the proofs of a failed check, so a narrower range then passed with no holder alive. A check with any verdict now
  forgets its proofs.
- Up to 32 epochs are challenged in one round trip. If nothing progresses for `--timeout-s`, the check ends. After the first proof it
  waits three times as long, continues with later epochs, and ends only at the second stall in a row.
