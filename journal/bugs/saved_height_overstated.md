# `saved_height` covers an epoch that is not saved (open)

- **Found by:** a model that tested the system; it wrote none of the code.
- **How it showed:** 70 of 210 holders had false droplets of one epoch only. A node that audited another epoch counted both as
  saved, while `verify --archive` refused the archive.
- **Cause:** an audit samples one epoch, and estimates the others from the holders that passed.
- **Fix:** none was tried yet. A reviewing model argued that none is needed for safety: the estimate deletes nothing, and those
  holders are within the 40%. An exact figure takes a challenge of every epoch, as `verify --archive` does.
- **Test:** `checks/regressions/saved_height_overstated.py`, an expected failure.
