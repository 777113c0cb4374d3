# Verifying a network's history without downloading it

`verify --network` must show for each epoch that enough holders have correct slices.

| Option | Cost for each epoch | Result |
| --- | --- | --- |
| Whole droplets, checked against the manifest | 52 MB | rejected |
| An audit | a third of the epoch | kept as the fallback for holders of release 0.2.0 |
| Linear consistency between droplets | not measured | rejected |
| One 1 KiB BLAKE3 chunk with its proof | about 1.7 KB for each holder | chosen |

Measured with 24 processes, 8 of them lying, and 379 epochs of 16 MiB: 5.8 s without delay and 11.3 s at a round-trip time of 100 ms, including the header and manifest sync.

Not measured: 2,000 epochs, 200 holders, the rate of `--archive`, and a fallback audit that succeeds.
