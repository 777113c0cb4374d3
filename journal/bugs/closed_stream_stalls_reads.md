# The pieces of an unneeded body stalled all reads for 30 s

- **Found by:** a model tester.
- **How it showed:** with blocks of 2 MB and `--memory-limit` of at most 256MiB, the read after a client's disconnect took 30 s instead of 1.3.
- **Cause:** the pieces of the closed stream's next body filled the budget for bodies until they expired. The budget avoids a deadlock by letting the lowest
  partial body continue, but nothing requested that body any more.
- **Fix:** while the budget refuses a needed body, a partial body that is in no needed range and has no request expires 1 s after its last piece.
- **Rejected:** discarding pieces when a stream closes, which misses late responses and epochs that lose their admission. Discarding them whenever their height is not
  needed would lose large bodies whose range is absent for one poll.
- **Cost:** such pieces are downloaded again if their body is needed later.
- **Test:** `pieces_of_a_closed_stream_do_not_delay_the_next_read`, and the script of this name.
