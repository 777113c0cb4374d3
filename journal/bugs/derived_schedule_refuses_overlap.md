# A derived schedule refused the streams that it came from

- **Found by:** a model that tested the operator's tools, on fbac5cc6.
- **How it showed:** of two overlapping exports, only the first has an unscheduled certificate of its tip. `import` accepts both without a schedule, and exits 1 with the derived one.
- **Cause:** the builder schedules a height if any of its records has a certificate, and `import` checks every record, also a repeated one.
- **Fix:** `import` accepts a record without its scheduled certificate if it has already read that block, and the directory has the certificate.
- **Rejected by argument:** scheduling only the heights at which every record has a certificate. One stripped stream would then make the network drop the others'.
- **A later input:** if only that has the certificate, `import` now seeks it there before it stores the record. Each later file has a cursor, so it is scanned once
  more, and only as far as the overlap. Accepting the record and checking at the end would store blocks before their certificates, and report a wrong schedule hours late.
  Below a pin, a repeated record was refused too, because its first copy was only spooled.
- **Cost:** a wrong schedule is reported after one read of each later file's first record. A false certificate that was found this way is reported at the record that lacked it.
- **Limit:** a pipe can be read only once, so it supplies no certificate to an earlier input.
- **Tests:** `repeated_record_needs_no_certificate_that_an_earlier_input_had`, `record_needs_no_certificate_that_a_later_input_has`,
  `certificates_of_a_stripped_input_come_from_any_later_files`, `checks/regressions/derived_schedule_refuses_overlap.py`.
