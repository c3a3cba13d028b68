# Recovering without an operator, and numbers that do not repeat

## The problem

Restarting two of three nodes, or stopping all and starting them again, left the cluster waiting for `cluster recover`, with nothing in
the log. The only automatic path needed `seeds_complete`, which DNS seeds cannot use, and every harness had it switched on.

Recoveries also repeated numbers. Two of them from the same stale disk both founded view H + 4,096, issued the same fencing tokens, and a
store dropped saves that it had reported as durable. Under `available`, two restarted nodes did the same on two sides.

## Who must answer

| Rule | Result |
|---|---|
| A quorum of the last stored view, as in Paxos | `recovery.pml` breaks it with one stale disk: that disk and one lagging member are a quorum of a view that was replaced |
| Every address of that view | Fails when pods get new addresses, and an emptied disk answers for knowledge that it has lost (`MUTATE_EMPTY_DISK_KEEPS_ID`) |
| A new id for every process | Detects most stale disks, but needs a sync before each join, and one restored backup then needs an operator |
| **Every member id of the newest stored view, and of later synced proposals** | Chosen. It tolerates stale or copied disks unless they are a quorum of one view |

The first plan synced every proposal. An eviction only shrinks the set that must answer, and so does a restart with the same id, so neither
needs it. Failover therefore never waits for a disk, and `evictsAndReadmitsARestartWhileEveryDiskHangs` holds. A shortcut that did not survive
the first counterexample on paper: skipping the sync when the admitted id is in *this* node's older stored view. The recovery reads the newest view
only, which may have evicted that id.

## The first view had one member

The assumption "no quorum of a view is rolled back" says little if a view has one member, and every founding and recovery passed through such a
view. One backup of the founder from that moment, restored behind a partition, would recover a second cluster.

| Option | Result |
|---|---|
| Keep the previous members as required for 10 s | A second restart soon after a forced recovery needs the operator again; one more timer |
| Witness ids in the view until they have joined | Works, but adds a concept that only this case uses |
| **Found the view with up to seven responders** | Chosen. They join through the usual welcome and snapshot |

A cluster that is stopped node by node still ends in a view of one, and backups are often taken then. Such a view also needs every seed.
`foundsNoSecondClusterFromAnyPastStateOfOneDisk` tries each past state of each disk.

## Finding each other

With new addresses, a node knows only its seeds, and 1,200 nodes asking each other would be 1.4 million datagrams a round. Each node instead
announces itself every 700 ms to three others, and replies name the best coordinator so far. The coordinator is the holder of the newest view, so no member
list is ever sent. It queries only when the announcements already cover that list, so a split causes no queries.

## Choosing among seeds

Waiting for every seed, or 2.5 s, slowed down restarts with empty disks while a fifth of the nodes was paused. Views then stopped settling for 10 s in
`keepsSettlingUnderLossPausesAndRestarts`, counted over seeds 1 to 100:

| Wait | Failing seeds |
|---|---|
| The first answer decides (0.1.0) | 5 |
| 600 ms once most seeds have answered, requests every 200 ms | 24 |
| **200 ms once most have answered, requests every 50 ms** | 7 |

Retrying `init` every 200 ms livelocked when five nodes got the command at once: each kept renewing the promises that blocked the others. A
contended founder now waits until the promises have expired. Reusing a failed seal's number saves numbers, but a responder that has restarted
refuses it for ever; seed 264 of `RandomFaultTest` found that.

## Numbers

| Option | Result |
|---|---|
| A floor from the wall clock | 27 bits hold 4 years of seconds, and the promise must not depend on clocks |
| 31 bits for the view | Changes the released token layout for a factor of 16 |
| Disjoint ranges by the proposer's slot | Exact only for sides of one parent, and one isolation of 1,200 nodes would cost 38,000 numbers |
| **Random jumps, an offset from the view id in the token counter, and floors from stores and operators** | Chosen |

A fixed random range would exhaust the numbers after 58,000 isolations under `available`, a week of one flapping node. The range is therefore a
fraction of what is left. Generations on two sides can still coincide, once in about 4,000 pairs of admissions of one address with a lost disk.

## Random schedules

`recoversFromItsDisksWithoutAnOperator` ran 30,000 seeds for each policy, with one disk that returns in any past state.

- Two nodes that waited for admission kept recovering a side of their own. They had asked a random seed whether anyone held a lease, and ignored the
  notices that their join requests drew from the serving side. Those count now.
- One seed of `exclusive` broke the assumption itself: the cluster shrank to one node, whose disk was later rolled back, and the third node was
  unreachable. Requiring every seed for views of two as well would catch it, but would send the commonest small case, one of three nodes gone for good, to the operator.

The search over whole nodes found seven more, each now in `scenarios/regressions`:

| Symptom | Cause | Change |
|---|---|---|
| No recovery, although every disk answered | A member of an earlier view, evicted since, was counted towards a quorum of the newest | Only members of the stored view count |
| Two clusters after every disk was emptied | `recover` revived a cluster that the nodes had only heard of, beside an `init` | A recovery needs one disk that names the cluster |
| No node asked for `init` | The selection of a cluster reused answers from before the last crash | Each selection starts without answers |
| No node asked for `init` for 10 s | A node waited as long for a cluster that it had only heard of as for that of its disk | 5 s; asking the seeds again loses nothing |
| A recovery evicted two healthy survivors | They were a quorum of a view that only a restarted node had installed | The disk keeps the last decisions, up to 768 bytes, and the next process passes them on |
| Under `available`, two restarted neighbours founded a side each | Each ran its own 15 s timer | A side is founded by an ordinary recovery with a weaker condition, which removed a code path |
| Under `available`, the last node was unavailable for 19 s | The same timer, plus the fence | 6 s, unless the node may still move to another cluster |
