# A private subnet gets an uplink share for each address (open)

- **Found by:** a model that compared the documents.
- **How it showed:** the threat model applies limits by subnet, but a `ClientGroup` is one address in a private or loopback
  network. 16 such addresses beside three public subnets get 84% of an uplink, not 25%. No request starves.
- **Cause:** a whole local network is often one subnet, whose honest nodes would otherwise have one share in all.
- **Failed attempt:** the fair queue charged each address for all waiting addresses of its subnet, while another subnet waited.
  The share fell only to 75%, since TCP divides the link by connection.
- **Not chosen:** a public subnet keeps its share because its connections take turns. For a local network, that would limit all
  of its nodes together to about one node's downlink, also on an idle uplink. Doing so only beside another subnet's response
  would let one outside peer impose that limit.
- **Test:** `local_subnet_gets_one_share`, an expected failure.
