# The status page showed risks as safe

- **Found by:** a model that tested the page in a browser; it wrote none of the code.
- **Tests:** `browser_shows_nothing_as_safe_that_is_not` has a case for each row.
- **Cost:** each poll also reads `/v1/drain`, and an open page fetches the coverage report at least once a minute.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A green "Ready" stood above "At risk". | The banner looked only at the alarm, which raw epochs do not raise. | It is red while the verdict is `at_risk`, and amber after an inconclusive audit. |
| After a restart without `--archive`, the bars still said "held raw here". | The counts in the key of the cached report were unchanged. | A failed poll, a counter that falls and a minute each end the cache. |
| One or two live slices were an amber "thin margin". | An unknown margin counted as 0. | It means too few verified slices, and is red. |
| A reader showed 100% of history, a slice id, and audits. | The page ignored the role. | It omits those. |
| `unresolved_seeds` never showed, and `last_seed_error` only with no peer. No alarm had a remedy. | | Both always show, and each alarm has the manual's remedy. |
| A stuck drain looked like a finished one. | The page did not read the drain. | The banner says "Draining", with what is missing, or "Drained". |
| The bar was full at 18 s of a 62 s join. | It counted only the epochs. | During a join it also counts the plan's remaining download, and is never full. |
