# `verify --network` counts forged copies

- **Found by:** a model that read [each verdict that permits a deletion](../deletion-verdicts.md).
- **How it shows:** it checks samples against manifests, so copies under a stolen key's false manifest pass, and it exits 0.
- **No check that is cheaper than a download of all history can fix it.** Let every holder of an epoch be an honest copier. The thief flips one bit of one body, encodes all slices from that, and signs their
  hashes. Slices and manifest are then consistent in every way, and differ from true ones only in that this body does not hash to its header. Without a structure in that hash, this shows only to someone who hashes
  the body, and so has all of its bytes. No holder has, and the thief can choose any body. So a sound verdict needs every body of such an epoch, or the word of someone other than the keys who had them.
- **Both exist:** `verify --archive` on a stream of the history, and the validators' manifests. Making the first the default would turn 0.5 MB an epoch into 350 MB, for a command that is meant for monitoring.
- **Changed:** the recovery from a fork was the one procedure that deleted on this verdict. In a network with keys it now uses `verify --archive`.
- **Open,** as a wrong answer. The command prints how many epochs rest on manifests.
- **Test:** `checks/regressions/verify_network_trusts_keys.py`, which is expected to fail. With 205 forged copies, `verify --network` exits 0 and `verify --archive` exits 3.

## An attempt to refute that

Another model looked for a cheaper sound verdict, and found none. These are arguments; none was built.

| Option | Why it fails |
| --- | --- |
| Let the holders that encoded their slices vouch for the manifest | One manifest can have true hashes for their ids, and false ones for the copiers'. |
| Count no copy, as the mark of an audit does | It is sound. But the script's control differs from its forged network in nothing that a sample shows, so it would exit 3 too. So would every network that began from an archive, for good. |
| Check a whole droplet of each copy against the headers, as an audit does | It would pass the script, whose thief flips a bit in most droplets, for a third of history. It misses a thief who encodes all slices from one false body. |
| Rebuild the epochs that only copies save, as a drain does | It is sound, and costs 1.3 times those epochs: 17 days for 14 TB at 100 Mbit/s, while a check resumes for one. `verify --archive` on a stream already does that. |
| Rebuild a random subset | The thief needs only one epoch. |
| Ask a quorum of peers whether they have compared the copies with bodies | No message says so, and the nodes that had the bodies leave at 5% a day. |

So the command can be cheap or independent of the keys, but not both.
