# `verify --network` counts forged copies

- **Found by:** a model that read [each verdict that permits a deletion](../deletion-verdicts.md).
- **How it shows:** it checks samples against manifests, so copies under a stolen key's false manifest pass, and it exits 0.
- **No check that is cheaper than a download of all history can fix it.** Let every holder of an epoch be an honest copier. The thief flips one bit of one body, encodes all slices from that, and signs their
  hashes. Slices and manifest are then consistent in every way, and differ from true ones only in that this body does not hash to its header. Without a structure in that hash, this shows only to someone who hashes
  the body, and so has all of its bytes. No holder has, and the thief can choose any body. So a sound verdict needs every body of such an epoch, or the word of someone other than the keys who had them.
- **Both exist:** `verify --archive` on a stream of the history, and the validators' manifests. Making the first the default would turn 0.5 MB an epoch into 350 MB, for a command that is meant for monitoring.
- **Changed:** the recovery from a fork was the one procedure that deleted on this verdict. In a network with keys it now uses `verify --archive`.
- **Open,** as a wrong answer. The command prints how many epochs rest on manifests.
