# The minting test's control kept history in lingering epochs

- **Found by:** a model, in a full test run. `minting_keeps_history_after_every_node_is_replaced` failed: with `minting = false`, the newcomer became ready.
- **Cause:** the test's premise. A joiner keeps a rebuilt epoch in memory for 30 s after each request for its symbols (d1b5ce76), so history passes from joiner to
  joiner without slices. The newcomer started 4 s after the churn, and its trace shows all 512 symbols relayed and no request for a slice. The control passed only
  by its seed: d4ea747a fails it with each of the seeds 1 to 4. The default seed's outcome changed between 33ed6510 and fbe2a8ac, which leave lingering as it was.
- **Fix:** the control's newcomer starts at 60 s, not 25 s, after the last lingering epoch has closed. The run with minting stays, and is repeated with that start.
  It is stricter: the newcomer requests no relayed symbol at 60 s, and 66 at 25 s. The control also passes with the seeds 1 to 4. The product is unchanged.
- **Cost:** one more simulation in that test.
- **The same mistake** was in `scenarios/churn/replace-without-minting.toml`, and it passed nevertheless. Its newcomer, 8 s after the churn, got all 104 MB in
  2.3 s, and was unready only because it awaited raw epochs that no honest node had. Started 38 s after the churn, it resolved 35 MB and delivered no block.
  Both runs were in the simulator, with ticks of 5 and 10 ms.
- **Undone:** with that later newcomer and a timeout of 180 s, `scenarios/churn/replace.toml` passed in the simulator. But the longer runs gave every other joiner 30 s more,
  so both scenarios have their earlier times again, and their premise is still wrong. A later newcomer with the timeout of 150 s has no verdict.
