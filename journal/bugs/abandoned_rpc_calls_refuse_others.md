# Abandoned RPC calls make a node refuse stored blocks (open)

- **Found by:** a model that tested reads and the RPC.
- **How it showed:** while a reader's only peer was paused, 300 clients called `block` for old heights and closed their connections. For 25 to 35 s, a
  call for a stored height then got "the limit of 128 open reads is reached". b82c1f3b has it too.
- **Probable cause** (not traced): a call whose client has left keeps its read open until the fetch times out.
- **Fix:** none was tried, since the code was frozen.
- **Test:** the expected failure `checks/regressions/abandoned_rpc_calls_refuse_others.py`.
