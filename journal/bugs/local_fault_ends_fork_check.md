# One local fault ended the comparison with a peer's branch

- **Found by:** a model that tested the operator's tools, by reading the code.
- **How it showed:** on the state machine, a node never halted beside a conflicting peer after one `EMFILE`.
- **Cause:** a connection is asked for one header only, and a verification that failed locally counted as its answer.
- **Fix:** that header is requested again.
- **Cost:** one small request a second for each such peer while the fault lasts.
- **Test:** `local_fault_does_not_end_the_comparison_with_a_peer`.
