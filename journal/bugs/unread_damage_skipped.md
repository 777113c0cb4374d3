# The only copy of a body decayed unnoticed

- **Found by:** the authors, who listed it as a known limit.
- **How it showed:** a minute after a bit flipped, `next_height` still skipped the body.
- **Cause:** one scrub at 512 KiB/s covered all epochs in turn: 3.6 days for 14 TB.
- **Fix:** a second scrub reads only unsaved raw bodies, with 10 s between passes: at 8 MiB/s once a ledger has posted,
  and else at 512 KiB/s.
- **Cost:** those reads. The window is 4 minutes for 2 GB of unsaved bodies, and cannot be zero.
- **Why no full fix exists:** damage shows only in a read, and a bit can flip between the last read and the response. Reading
  all unsaved bodies for each POST would only shorten the window. It would also take 2 GB every 5 s, or all history in a
  network that cannot save.
- **Failed attempt:** each POST read all raw bodies before its response. With 1 GB of them in the page cache, a POST of one block took 109 to 144 ms instead
  of 16 to 31 ms. That time grows with the unsaved history, so a ledger would fall behind for good in a network that cannot save. The attempt was undone.
- **The page cache** hid damage without a time limit. That is [fixed](cached_damage_unrepaired.md).
- **Tests:** the expected failure `confirmation_of_a_block_finds_the_damage_of_an_earlier_body`,
  `body_that_decays_after_a_pass_is_found_by_the_next_one_at_the_given_rate`,
  `checks/regressions/unread_damage_skipped.py`.

The remaining window is a documented limit. See [the superblock](../superblock.md).
