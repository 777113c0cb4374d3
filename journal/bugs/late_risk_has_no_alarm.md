# The verdict turned to "at risk" with no alarm

- **Found by:** a model that tested the [stored alarm](restart_clears_coverage_alarm.md); it wrote none of the code.
- **How it showed:** three audits failed within 100 s. Three minutes after the first, the verdict was `at_risk` with no alarm, and a restart cleared it.
- **Cause:** the verdict compared the start of the shortfall with the current time. The alarm changes only when an audit ends.
- **Fix:** the end of an audit decides for both whether the failed audits span 3 minutes. Until they do, the next audit comes early.
- **Cost:** after three quick audits the verdict is `not_checked` until a fourth has failed.
- **Tests:** `verdict_and_alarm_of_quick_audits_change_together`; `checks/regressions/late_risk_has_no_alarm.py`.
