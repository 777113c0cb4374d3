# Streams of large certificates exceeded the memory limit

- **Found by:** a model tester.
- **How it showed:** four streams of 2 KB blocks with the certificates of 150 validators took a node to 93 to 99 MiB under a limit of 64.
- **Cause:** a delivery read the certificates of 1,024 heights at once, and its batch limit counted only bodies. The repair of an output
  file read those of 4,096 heights in the same way, and the scrub those of a whole epoch.
- **Fix:** an output reads as many heights as have at most 1 MiB of the ledger's longest prefixes. The scrub reads one interval at a time.
  The script's peak is 39 MiB.
- **Cost:** with over about 60 validators, and with the rotating ledger, a stream reads each file of certificates several times.
- **Left:** a planned repair keeps its whole prefix, so 4,096 damaged records take about 40 MB with 150 validators. This was read in the code, not measured.
- **Tests:** `stream_reads_large_certificates_only_as_its_consumer_takes_them`, `scrub_memory_does_not_grow_with_the_certificates_of_an_epoch`,
  `repair_of_one_record_reads_only_the_large_certificates_near_it`, `checks/regressions/stream_certificate_memory.py`.
