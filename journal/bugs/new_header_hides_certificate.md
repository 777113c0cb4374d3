# A new header hid a peer's late certificate

- **Found by:** a model tester, on real processes.
- **How it showed:** as in [lower_weight_not_announced](lower_weight_not_announced.md), but the peer got the certificate together with a new block.
- **Cause:** an index stayed valid while the weight grew by no more than new headers can explain, or while the peer was catching up.
  Only a peer with a higher sum is soon asked anyway. One with a lower sum is drawn once a minute, and never while it is catching up.
- **Failed attempt:** the index of a peer with a lower sum expired with any change of that sum, unless the peer was catching up. The script
  still failed, because its holder is fetching the reader's certificates, as such a peer usually is.
- **Fix:** a new query voids the index of each peer with a lower sum if that sum has changed since. A peer that is catching up announces
  no change without a new header, so a new query also voids its index if that is 10 s old.
- **Cost:** while blocks wait for a denial, such a peer gets one request for an index page for each new weight, or every 10 s, and the block
  waits for its answer.
- **Left:** for those 10 s the certificate counts as still spreading.
- **Tests:** `index_of_a_peer_with_fewer_certificates_does_not_deny_a_later_one`, `checks/regressions/new_header_hides_certificate.py`.
