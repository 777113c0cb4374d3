# A paused output hung every stream of history

**Found by.** A model that checked a record of client requests.

**Symptom.** With free memory and all holders up, a stream got no block while nobody read `--output -`.

**Cause.** Only the first epoch in order of priority was opened while two complete ones waited, and that was the output's. The stream's
epoch was admitted, so it got no partial read either.

**Fix.** That limit applies only to lookahead. Two other resources could be held in the same way. Lookahead now yields its decoder
when 16 are in use, and is not admitted in part of the memory that it needs while two consumers rebuild.

**Cost.** Beside a second consumer, the last fraction of an epoch's memory stays unused.

**Tests.** `each_stream_gets_its_epoch_beside_consumers_that_have_stopped_reading`, and `checks/regressions/stream_beside_paused_output.py`.
