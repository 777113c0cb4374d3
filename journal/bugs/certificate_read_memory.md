# Concurrent reads each held a whole certificate file

**Found by** a model that tested the clients.

**Symptom.** 128 single reads on a chain with 150 validators took 90 MiB under a limit of 64.

**Cause.** Each read has its own thread, and parsed the file of 256 certificates for one of them.

**Fix.** Reads of a file over 64 KiB take turns, and keep only the requested certificates.

**Cost.** Such reads no longer run in parallel.

**Tests.** `reads_of_a_large_certificate_file_take_turns` and `checks/regressions/certificate_read_memory.py`.
