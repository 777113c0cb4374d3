# A failed listing made intact certificates count as lost

**Found by** a model that tested the store and disks.

**Symptom.** A node that could not list `headers/` at its start reported its certificates as lost and offered none. A newcomer
exited 0 without 2,805 of them.

**Cause.** The store finds the files of such a directory by name, but only after it had loaded the certificate files, and
only up to the number of epochs, which can be less than the number of intervals.

**Fix.** The search covers every interval, and the store then reads the files that it has found.

**Cost.** Such a start reads every certificate file.

**Tests.** `certificates_of_a_directory_that_cannot_be_listed_are_held` and
`checks/regressions/header_listing_certificates.py`.
