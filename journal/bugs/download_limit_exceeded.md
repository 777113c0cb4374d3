# A low download limit was exceeded tenfold

- **Found by:** a model that tested the system. The last release has it too.
- **How it showed:** a joiner with `--download-limit 64kbit/s` among 150 holders read 10.9 MB more than its limit in 140 s.
- **Cause:** a closing connection discarded all its input with no charge, and at that rate most connections close on a timeout.
  Each new or idle connection also read one turn before it was charged, whatever the debt, and handshakes were never charged.
- **Fix:** under a limit, a closing connection reads at most 128 bytes, which are charged in advance. No read starts while 5 s of the limit are unpaid, and the
  connections then take turns in order. A handshake is charged with its connection's first read. The excess is 109 KB.
- **Failed attempt:** 164c39c left those 128 bytes uncharged, so 100 closing connections exceeded the test's bound on idle cores.
- **Not chosen:** charging a handshake at once would let a host that only connects stop all reads. Allowing no debt would delay
  each announcement and ping by a turn of every busy connection.
- **Cost:** under a limit, a connection that closes with unread input keeps its descriptor for 2 s.
- **Tests:** `new_and_closing_connections_keep_the_download_limit`, `checks/regressions/download_limit_exceeded.py`.
