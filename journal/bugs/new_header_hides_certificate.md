# A new header hides a peer's late certificate (open)

- **Found by:** a model tester, on real processes.
- **How it shows:** as in [lower_weight_not_announced](lower_weight_not_announced.md), but the peer gets the certificate together with a new block.
- **Cause:** an index stays valid while the weight grows by no more than new headers can explain, and that allowance is two certificates too large.
  Only a peer with a higher sum is soon asked anyway. One with a lower sum is drawn once a minute.
- **Failed attempt:** the index of a peer with a lower sum expired with any change of that sum, at most once in 10 s, unless the peer was catching up.
  That fixed the case with scripted peers, but the script still failed, and the reason was not traced. Its holder may count as catching up, which
  also keeps an index valid.
- **Left to try:** expiring the index of such a peer too. In a stampede, each joiner would then ask all others every 10 s.
- **Test:** `checks/regressions/new_header_hides_certificate.py` is an expected failure.
