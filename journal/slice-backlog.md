# Slices that wait for the disk

## Problem

Six runs of `fat-pipe.toml` on a shared machine had download ratios of 1.073, 1.010, 1.011, 1.010, 1.010 and 1.038. In the
last, only 37% of the slices were on disk when the newcomer was ready.

The first guess was that complete epochs filled the memory budget and displaced partly fetched ones. A scripted run of
the state machine, with writes that never finish, showed another cause. It opened epochs 0 to 39 and then epoch 5 again.

| Rule | Result with writes that never finish |
| --- | --- |
| A decoder stays open until its slice is durable | A slow `fsync` holds a whole epoch; peaks of 730 to 880 MiB in place of 440 ([fast-path](fast-path.md)) |
| Up to 4 decoders close early | A fifth ranked below the output's lookahead, so it closed too. Its slice was then missing and not known to be pending, and the epoch was fetched again. Nothing bounded the queue of writes. |
| Every decoder that has encoded its slice closes, and waiting slices count toward the budget; at 16, or a sixteenth of the budget, no new epoch opens (chosen) | Each epoch opens once, and the rebuild pauses after 11 or 12 epochs with a budget of two |

## The first epoch

The slice id is final only when the first epoch is complete, so that epoch's slice is encoded afterwards from its symbols.
Its decoder closed at once while the encoding job kept the symbols, and the next epoch filled memory beside them. Such an
epoch now keeps its share of the budget until its slice is written.
