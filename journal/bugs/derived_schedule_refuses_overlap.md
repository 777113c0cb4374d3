# A derived schedule refuses the streams that it came from (open)

- **Found by:** a model that tested the operator's tools, on fbac5cc6.
- **How it showed:** of two overlapping exports, only the first has an unscheduled certificate of its tip. `import` accepts both without a schedule, and exits 1 with the derived one.
- **Cause,** from the code: the builder schedules a height if any of its records has a certificate, and `import` checks every record, also a repeated one.
- **Fix:** none was tried yet.
- **Test:** `checks/regressions/derived_schedule_refuses_overlap.py`, which is expected to fail.
