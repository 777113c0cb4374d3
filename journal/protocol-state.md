# The protocol's state is passed in parts

Every component took one `Context` with 16 fields, mostly as `&mut`. No signature said what a component reads or changes, so
each event had to be followed by a review of all of them.

| Part | Contents | Functions that read it | That change it |
| --- | --- | --- | --- |
| `NodeState` | Time, settings, the local chain, the slice id, proofs | 391 | 22 |
| `Peering` | Address book, dials, bans | 96 | 74 |
| `Fetcher` | Connected peers, requests, verdicts | 157 | 171 |
| `Actions` | The queue of outputs | | 152 |

The counts are those of the split. Each function first got all four parts, and then lost those that the compiler reported
as unused, until none was left. Of 459 functions, 263 need one or two parts, and 73 all four. Most of those 73 can ban a
sender. The trace hashes of `poison` and `slice-join` did not change, so the split gains no speed by itself.

- **A borrowed input struct for each component** keeps signatures short, but the helpers that components share would need
  a conversion from each. It was not built.
- **Verdicts as queued events** would take `Peering` out of most signatures. It changes the order of bans, so it could not
  be checked by a trace hash, and was kept out of this step.
- Starting with every part mutable and removing `mut` by a lint failed: the lint does not run while a caller has a borrow
  error. Starting immutable and adding `mut` at each error took four passes.

The cost is 1,100 lines of wrapped parameter lists, and 17 functions with 8 or 9 parameters.
