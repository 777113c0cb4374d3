# A private subnet got an uplink share for each address

- **Found by:** a model that compared the documents.
- **How it showed:** the threat model applies limits by subnet, but a `ClientGroup` is one address in a private or loopback
  network. 16 such addresses beside three public subnets got 84% of an uplink, not 25%.
- **Cause:** a whole local network is often one subnet, whose honest nodes would otherwise have one share in all.
- **Failed attempt:** only the first of the two rules below. The share fell to 75%, since TCP divides the link by connection.
- **Fix:** a private subnet has one share of each class of history, which its addresses divide equally.
  - While another subnet waits, the fair queue charges each address for all waiting addresses of its subnet.
  - While another subnet has a response that is younger than four typical durations, the addresses take turns.
- **Cost:** beside a client of another subnet that reads at least a quarter as fast, a local network gets about one node's
  downlink, as a public subnet always does. A slower client imposes that for only a part of the time.
- **Not changed:** each private address has its own first copy of a new block. With one first copy for a whole subnet,
  all but one node of a local network would get each block as history.
- **Tests:** `local_subnet_gets_one_share`, `local_subnet_gets_one_share_of_old_headers`,
  `slow_client_of_another_subnet_does_not_limit_a_local_subnet_to_one_downlink`.
