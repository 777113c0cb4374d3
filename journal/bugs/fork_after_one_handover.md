# A fork halts no node once the other branch has handed over (open)

- **Found by:** a model that tested the fork fixes on real processes.
- **How it showed:** validators V certify two branches, and only one hands over. The node whose current validators are still V
  bans its peer and stays ready.
- **Cause:** it requests only the peer's newest common header, which unknown validators have signed, and takes that as a lie.
- **Fix:** none was tried. The argument of [fork_after_handover](fork_after_handover.md) does not cover this node.
- **To try:** before that ban, bisect for the height at which the branches part, as after `clear-fork`; V has certified the
  headers there. The search must still end in a ban for a liar that withholds a header or contradicts itself, and the peer,
  which sees retired keys, must delay its own ban until the search is done.
- **Test:** `checks/regressions/fork_after_one_handover.py` fails as expected.
