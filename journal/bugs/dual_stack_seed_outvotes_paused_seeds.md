# A dual-stack seed outvoted two paused seeds

- **Found by:** a model tester of the fix of [steered_draw_omits_certificates](steered_draw_omits_certificates.md), on real processes.
- **How it showed:** three seed names have an IPv4 and an IPv6 address each, and two are paused for 10 s. The third answers at both
  addresses with different keys, and leads to 20 deniers. `rebuild` exited 0 after 1 s without 297 certificates, as it did before that fix.
- **Cause:** only one address family of a name counted among the unheard seeds, but both counted among the heard ones.
  A name with two IPv4 addresses in different subnets counted twice as well.
- **Fix:** the heard seeds count by IP address, and of a name only the family with more heard addresses. The output also waits if most
  names are unheard, since the owner of a name decides how many addresses it has.
- **Cost:** a live name with many addresses no longer outvotes two dead seeds, which then delay an output by 25 s at a block without a certificate.
- **Tests:** `addresses_of_one_seed_name_do_not_outvote_two_unreached_seeds`, `dual_stack_host_does_not_outvote_two_unreached_hosts_of_its_name`,
  `checks/regressions/dual_stack_seed_outvotes_paused_seeds.py`.
