# A certificate outside the schedule kept a drain from ending

- **Found by:** a model that tested the operator's tools, durability, leads and field reports.
- **How it showed:** after a node had adopted a schedule, its drain timed out beside a complete successor.
- **Cause:** the readback asked for every raw certificate, and a successor fetches only the scheduled ones.
- **Fix:** the custody has only those.
- **Cost:** none. The network keeps no other certificate.
- **Tests:** `certificates_outside_the_schedule_need_no_successor`.
