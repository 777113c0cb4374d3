# A stuck stream made the others run one at a time

**Found by.** A model that checked a record of client requests.

**Symptom.** A short stream waited for the end of a long one.

**Cause and fix.** As in [stream_beside_paused_output](stream_beside_paused_output.md): the stuck stream kept two complete epochs.

**Cost.** While those wait, the other streams get no lookahead.

**Tests.** `each_stream_gets_its_epoch_beside_consumers_that_have_stopped_reading`, and `checks/regressions/stream_beside_stuck_stream.py`.
