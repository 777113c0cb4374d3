# One host that delayed its echoes stopped a fed node's new bodies

- **Found by:** a model that tried to break the fix of [backlog_collapses_relay](backlog_collapses_relay.md). Release 0.3.0 has it too.
- **How it showed:** a host read an old body ten times, with echo delays that doubled up to 11 s, and then took each new body and never echoed it. On an idle
  uplink, all followers fell 100 blocks behind. With shorter delays it turned on the rounds of first copies, which cost 2 s, or 20 blocks of a fast chain.
- **Cause:** the only client for history set the typical duration of a response. That made the uplink look overloaded, so the slots shrank, and let the host's
  unechoed responses hold them for 30 s.
- **Fix:** a new body that reaches a follower sooner lowers the typical duration, scaled by its size. Rounds need a queue that the reflectors see, and also end after four blocks.
- **Cost:** an uplink whose queue the echoes bypass, as with `--upload-limit`, gets no rounds. `backlog_collapses_relay.py` has such a limit, and still passes.
- **Left:** the host's new bodies still hold slots for 2 s each. The followers' median lag reached 7 blocks of 0.5 s in one run on loaded cores, and 1 in a run of 190 s.
- **Tests:** `late_echoes_of_one_host_start_no_rounds`, `late_echoes_of_one_host_do_not_lengthen_its_hold_on_slots_while_followers_are_prompt`,
  `round_ends_after_four_blocks`, `checks/regressions/late_echo_replies_stall_relay.py`.

## Continuous late echoes

- **Found by:** another model, which kept the echoes of 16 connections 8 s late. Followers then lagged by 28 to 36 blocks for about 17 s; with fbac5cc6 they lagged by 138 and did not recover.
- **Cause:** each prompt new body lowered the typical duration, but the host's next echoes doubled it back within milliseconds.
- **Failed attempt:** a response may at most double the typical duration that held at its own start, so that concurrent ones do not compound. The lag still reached 23 blocks
  in two runs on overloaded cores, and the change was undone.
- **Fix:** a response does not count in the typical duration once another address group has received a later one in a quarter of its time. The lag then reached 1 block. That holds for any
  number of such hosts, unlike a bound on the slots of one group, which was not built.
- **Cost:** none measured. A client that echoes early can hide an overload that echoes pass, as it could before.
- **Tests:** `continuous_late_echoes_of_one_host_do_not_close_the_slots`, `checks/regressions/continuous_late_echoes_stall_relay.py`.
