# A slow lookup of handovers made a stored block unavailable

- **Found by:** `checks/regressions/handover_read_memory.py` on a loaded machine. No release has it.
- **How it showed:** a lone node with every certificate answered 10 of 32 concurrent reads of handover blocks with 503.
- **Cause:** a handover's certificate is part of the header chain, so a job looks the handovers of an interval up. Until its outcome, the
  certificate counted as missing, and a node without peers reported the block after 5 s. The rotating ledger decompresses every key whenever
  it reads a header, which was 96% of that node's profile: a segment with 256 handovers of 255 keys takes half a second.
- **Fix:** no wait is stalled until the lookup of its height has ended.
- **Tests:** `block_is_not_unavailable_before_the_lookup_of_its_handover_has_ended`, and that script.
