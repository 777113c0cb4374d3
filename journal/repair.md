# Repair

## Problem

The storage cap leaves room for 3 droplets beside a slice of 12. They should keep a shrinking network rebuildable for
as long as possible. The floor falls from 86 nodes to 69.

## Whole epochs or a partial peel

The first design rebuilt an epoch to mint from it, 8 epochs for each audit. It reached the floor in tests of a few
epochs. At 14 TB it gains nothing, and no rate that a home link has would change that. But a sparse droplet needs only
its own neighbors, and a partial peel fetches those for a few droplets each.

`cargo run --release -p cistern-repair-classes --example repair-classes` lets 240 honest nodes leave at 5% a day, on 20 graphs. They repair
with the product's probability, anchors and planner. It has no packets and no liars. Figures are median/maximum.

| Design | Mbit/s | Droplets fetched, 200 nodes | Nodes to peel, 14 TB | To full rank, 14 TB | To full rank, 1 GB |
| --- | --- | --- | --- | --- | --- |
| no repair | | | 116/121 | 87/87 | |
| whole epoch, the old default | 0.8 | 1,024 | 116/121 | 87/87 | |
| whole epoch | 4 | 1,024 | 113/121 | 85/86 | 69/70 |
| whole epoch | 15 | 1,024 | 110/116 | 82/83 | |
| partial, degree 1 | 4 | 5/22 | 102/108 | 76/77 | 78/80 |
| partial, degree 2 | 4 | 25/139 | 94/97 | 70/71 | 70/72 |
| partial, degree 2 to 3 | 2 | 34/68 | 100/106 | 76/79 | |
| **partial, degree 2 to 3** | **4** | 30/137 | 92/96 | 70/70 | 70/71 |
| partial, degree 2 to 3 | 8 | 22/203 | 91/97 | 70/70 | |
| partial, degree 3 to 4 | 4 | 44/75 | 94/98 | 73/76 | 69/69 |
| partial, degree 5 to 8 | 4 | 76/156 | 104/108 | 79/81 | 69/69 |
| partial, any soliton degree | 4 | 94/298 | 97/102 | 76/78 | 69/70 |

The guess was degree 3 to 4. It is one node better for a short history, and three worse where the rate decides.
4 Mbit/s is the lowest of the three rates that reaches 70. With a third lying, honest nodes upload 1.5 times that.

## Degree class

The first version minted plain copies, on the guess that they help peeling most. They do not.
An earlier version of the experiment let 200 nodes repair in turn and then leave at random, on 100 graphs. The figures are
the nodes needed, median/maximum.

| Repair droplets | To peel | To full rank |
| --- | --- | --- |
| none | 115/124 | 87/88 |
| plain copies, of symbols with the fewest plain copies and then the fewest sparse droplets | 97/104 | 72/74 |
| plain copies, of symbols with the fewest sparse droplets | 103/109 | 76/78 |
| plain copies, of random symbols | 104/114 | 75/77 |
| dense | 115/124 | 69/70 |
| soliton, random anchors | 88/94 | 69/71 |
| soliton, anchored at the fewest plain copies and then the fewest sparse droplets | 87/92 | 69/71 |
| soliton, anchored at the fewest sparse droplets | 88/93 | 69/70 |

Under random loss the anchor hardly matters. It is kept for a chosen loss, which aims at the least covered symbols;
that gain was not measured. The price of soliton droplets is that an audit can verify only some of them, so it
undercounts them and slightly more nodes repair.

## Who repairs

Only verified bytes are stored, so a node cannot take droplets that another has minted for it. A node repairs with the
probability that closes the deficit if all others decide alike. The rate limit bounds what liars can cause.

## Advertising

3 ids for each of 55,000 epochs do not fit in an announcement. It has the repaired epochs as at most 256 ranges, and
a peer asks for the ids of an epoch when it opens that epoch. A healthy network announces none and sends no such
request.

## The copy that broke the cap

Repair droplets were first added to the slice file, by an atomic rewrite. In `shrink.toml` on processes, the checker
caught two nodes over the cap, by up to 162 kB, which fits the temporary copy. They now have a file of their own, which also writes
0.8 MB an epoch and not 4. Separately, 14 droplets and a later manifest exceeded the cap of a 32 MiB epoch, so room
for the manifest is now always kept. With both fixes, 150 processes made 532 repairs with no violation, and a newcomer
rebuilt from 80 of them.

## Churn on a saturated host

`replace.toml` replaces all 300 processes in 80 s. After a run at a load average of 700 it was slowed to 200 s, and the
shrink scenarios were shortened. A saturated host is no fault of a scenario, so all were restored. In the simulator
every joiner is ready within 1.9 s.

On 5 to 9 cores it failed four times, three of them after audits were made shorter and cheaper. Joins then outlast the
turnover, and in three runs the runner itself stalled for 18 s or more and killed nodes in batches. A profile is flat, with
82% on the nodes' I/O threads: 5 audits and 4 joins a second each dial all 300 nodes. No run had the machine to itself.
A fifth run, on 16 shared cores, failed too. The sixth had priority on all 32 and passed, with a median join of 31 s.
Minting protects history only while a join takes much less time than the network takes to turn over.

## Results of the churn scenarios

Each figure is from one run of a scenario in `scenarios/churn/` with release 0.1.0, on a saturated 32-core EPYC.

| Command | Result |
| --- | --- |
| `cistern-testnet run replace.toml` | All 300 nodes, a third lying, are replaced in 80 s. A newcomer then rebuilds everything. |
| `cistern-testnet run shrink-without-repair.toml` | The median node raises the alarm at 238 nodes. A newcomer rebuilds from 87, and fails at 86. |
| `cistern-testnet run shrink.toml` | With repair, it rebuilds from 70, and fails at 69. |
| `cistern-sim model year.toml` | A model, not the protocol: 40,000 nodes, a third lying, 5% churn a day, 14 TB. Every slice id always has 7 honest holders. An honest node uploads 1.27 Mbit/s for slice joins and 0.08 for audits. |
| `cistern-sim run day.toml` | In one day of 4,500 nodes, the protocol uploads 87 GB where the model predicts 104 GB. |

## As built: repair

After an alarm, a random share of nodes, sized to close the deficit, each mint 3 sparse droplets of an epoch's rarest
symbols. A node does so once, fetches about 3% of the epoch, and stays under the storage cap. The default
`--repair-limit` keeps up with 14 TB at 5% loss a day ([measurements](repair.md)).

A node repairs only history that it knows was once saved: an epoch that it has estimated so, one up to its newest saved mark, or
any once its audit has verified repair droplets of others.
[Archived epochs](../docs/starting-a-network.md) need a mark or an estimate of their own, and a join causes no audit of them.
