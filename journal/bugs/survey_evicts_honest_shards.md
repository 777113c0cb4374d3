# A survey drops honest shards beside slightly smaller forged ones

- **Found by:** a model that read the code. A Rust test shows it; it was not run on real processes.
- **How it showed:** 120 holders sent 250 KiB each, and 40 liars a little less, each under another root. A survey of 18 MiB never proved the bundle saved.
- **Cause:** `Survey::limit_memory` drops the largest responses first. The 64 honest ones with data never fit beside those of the liars.
  By calculation, a third of 400 peers achieve that at a limit of 64 MiB with certificates of about 25 KB, and at 2 GiB with none that is coded.
- **Fix:** none, and none was built. Dropping the roots with the fewest holders first would let 63 liars that answer first displace honest shards of any
  size over 160 KB. A fix must count the holders of each root before it keeps data, and ask them again.
- **Test:** `large_responses_of_honest_holders_outlast_smaller_ones_of_liars`, an expected failure.
- **Closed:** holders stay counted when their data is dropped, and are asked again (`shards_that_exceeded_the_memory_are_requested_again`). Design: [certificate-shards](../certificate-shards.md).
