# A derived schedule refused the streams that it came from

- **Found by:** a model that tested the operator's tools, on fbac5cc6.
- **How it showed:** of two overlapping exports, only the first has an unscheduled certificate of its tip. `import` accepts both without a schedule, and exits 1 with the derived one.
- **Cause:** the builder schedules a height if any of its records has a certificate, and `import` checks every record, also a repeated one.
- **Fix:** `import` accepts a record without its scheduled certificate if it has already read that block, and the directory has the certificate.
- **Rejected by argument:** scheduling only the heights at which every record has a certificate. One stripped stream would then make the network drop the others'.
- **Left:** if only a later input has the certificate, `import` refuses the earlier record, and names it. Accepting it would store blocks before their
  certificates, and report a wrong schedule only at the end of an archive.
- **Tests:** `repeated_record_needs_no_certificate_that_an_earlier_input_had`, `checks/regressions/derived_schedule_refuses_overlap.py`, and the expected failure
  `record_needs_no_certificate_that_a_later_input_has`.
