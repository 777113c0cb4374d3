# Forged slices proved an epoch saved

- **Found by:** models that tested joins, the raw window and durability; they wrote none of the code.
- **How it showed:** a peer with one stolen manifest key flipped one bit in each droplet, signed the manifest of those, and supplied 215
  honest `storage` nodes. The full nodes sampled them, pruned the epoch, and raised no alarm. Nobody could rebuild it.
- **Cause:** a sample was 256 bytes of one droplet. That shows that a holder has *a* slice, which was the true one only while honest holders
  encoded their own. The droplets of a rebuild had the same gap: one true droplet counted a holder whose other eleven were forged.
- **Fix:** a holder that declares a copy (`copied_epoch_end`) is asked for a `DropletSample`, which carries its 12 droplet hashes and proves a
  random chunk against them. `SliceHasher` computes the true hashes from the bodies. A mismatch drops that holder without a ban, and has the
  slice compared with the manifest, which disables the key and tells the peers. A rebuild counts no copy; the challenge of its open decoder does.
- **Tests:** `forged_copies_prove_no_epoch_and_earn_no_ban`, `true_copies_prove_an_epoch_beside_forged_ones`,
  `copies_are_not_hashed_until_they_can_give_a_proof`, `epochs_are_hashed_one_at_a_time_and_keep_their_samples_meanwhile`,
  `sample_of_a_copy_is_false_if_any_bit_of_its_slice_is`, `striped_hashes_are_those_of_the_whole_droplets`;
  `checks/regressions/storage_nodes_prove_false_slices.py`.

## Options

| Option | Result |
| --- | --- |
| Count no copy | Not built: a network that starts from an archive has only copies, and would never be saved. |
| Ask the holder for a random linear combination of its slice | Not built: each challenger would make it read 3 MB, and release 0.3.0 cannot answer. |
| Compare with the keys' manifest, after checking all of that | Not built: 1,024 slices instead of about 270, and a holder may have copied under an earlier generation. |
| Hash every holder's slice | Not built. A holder that denies its copy is a liar, and liars already count toward the 40%. An honest node declares its copies before it announces them, and infers them if that record is lost. |
| Hold the epoch in memory, as a signer does | Not built: the least memory limit is a quarter of an epoch. |
| Write the symbols to a scratch file | Not built: a full disk is when a prune matters most. |
| **Hash declared copies in column stripes, read from the raw log** | Chosen. Every release that copies under keys answers the request, so the protocol is unchanged. |

The stripes are read without verification, after one pass that verifies every body. A local read fault can then only cause a mismatch.

## Cost

CPU seconds of one thread for a default epoch (270 MB in the page cache), three runs on a loaded host. The verifying pass, 0.06 to 0.08 s, was there before.

| Stripe buffers | Memory limit | 270 copies | 10 copies |
| --- | --- | --- | --- |
| 48 MiB allowed, 26 used | 1 GiB | 0.62, 0.53, 0.56 | 0.10, 0.11, 0.12 |
| 16 MiB | About 384 MiB | 0.73, 0.60, 0.65 | |
| 4 MiB | Up to about 128 MiB | 1.18, 1.04, 0.99 | 0.20, 0.18, 0.21 |

```sh
cargo bench -p cistern-code --bench coding -- "hash 270"    # the same from memory
```

- A seal comes every 11 minutes, so this is 0.1 to 0.2% of a core. Without copies among the holders it costs nothing.
- A copy's sample is 1.7 KB instead of 256 bytes, and its holder hashes one droplet for it.
- The buffers take a sixteenth of the decode budget, at least 4 MiB, from the limit's slack. So one epoch is hashed at a time, and no challenge expires meanwhile.
- A node hashes only once the samples would suffice, or a network that cannot save would do so every 30 s for each epoch.
- Without the page cache, each stripe passes over the raw log again: 16 times at 1 GiB, and 128 times at the least limit. That was not measured on a hard disk.
