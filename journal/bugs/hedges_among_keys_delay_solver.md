# One host's keys pass a hedge to each other, and the solver never starts

- **Found by:** the simulator's fuzzer, seed 151 of the case `stalls`.
- **How it showed:** a newcomer verified nothing for 34 s, with nine honest holders connected. One host with 12 keys had delivered before, and then answered each request only when it was cancelled.
- **Cause:** the scheduler replaced each late request by one to another key of that host, which still looked fast. An expired epoch runs the solver once no planned request is under way, and one always was. Only
  the solver counted a group's unproductive requests.
- **Fix:** once an epoch has expired, the scheduler makes at most 12 requests to an address group without progress. The solver can still ask that group, so a slow honest one is not excluded.
- **Cost:** none before an epoch expires. It was not measured afterwards.
- **Test:** seed 151 of `stalling_liars_stop_no_verified_progress`, which fails without the fix.
