# An import that ended within damaged headers exited 1

- **Found by:** a model tester, who saw it once.
- **How it showed:** a directory had lost the headers of heights 1 to 512. An archive of heights 0 to 104, certified through 99, gave
  exit code 1 and the damage of the pack. Beyond the tip, such an end gives a warning and exit code 0.
- **Cause:** the records after the last certificate cannot replace headers. At the end of the inputs they were compared with the damaged ones.
- **Fix:** they are left out and named as uncertified. A gap remains an error, as does a certificate of retired validators that nothing confirms.
- **Cost:** none. The rest of the damage is logged, and `verify` and the node report it.
- **Test:** `input_may_end_within_damaged_headers`.
