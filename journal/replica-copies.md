# Pairs of backups, and the copying of records

**Problem.** [The model](replication.md) says which acks confirm a record and how a pair changes. It has one name, no zones, no delay
and no heap. The code must choose pairs for 1,200 members, copy 30 ticks a second for each match, and let no holder delay an output.
Unless stated, the figures come from the simulator, so they show the protocol and not the JVM.

## First ack against both acks

Both acks would survive the loss of a host together with one holder. The experiment made `Quorum.findConfirmed` take each pair's lowest
ack. `replica-copies/acks.yaml` has 30 matches of three sessions at 30 Hz with 4 KiB states, on nine nodes in three zones, and 6,480
requests. Each cell is the range over seeds 1 to 3.

| Condition | Figure | First ack | Both acks |
|---|---|---|---|
| No fault | Tick lateness, p50 | 2.43 ms | 2.60 to 2.62 ms |
| 1% loss | Tick lateness, p99 | 5.0 to 5.4 ms | 13.7 to 13.9 ms |
| A random node pauses for 200 ms every 2 s | Tick lateness, p99 | 12 to 29 ms | 140 to 147 ms |
| One node crashes | Failed requests | 117 to 249 | 335 to 431 |
| One zone crashes | Failed requests | 273 to 340 | 765 to 814 |

With both acks, a node's pause or crash also stops the two hosts whose holder it is, and a lost zone stops every match. So the first
ack confirms.

## Deltas

`replica-copies/DeltaSpeed.java`, on JDK 17 and a busy machine, in the fastest of 100 passes over a state of 4 KiB:

| Words of four bytes that change | Bytes | Encode | Apply |
|---|---|---|---|
| 1 | 6 | 0.5 µs | 0.5 µs |
| 51, a twentieth | 303 | 2.9 µs | 1.9 µs |
| All | 4,096, sent whole | 5.4 µs | |

[The prototype](client-protocol.md#deltas) took 8 and 65 µs for the last two rows, in another run. The codec compares four bytes in
one load, and its far search widens its step as LZ4 does, so unrelated bytes cost one pass over the base. The two holders usually have
the same base, so a tick is encoded once.

## Choices that were made by reasoning

| Choice | Instead of | Why |
|---|---|---|
| One record of a name in flight to a holder | A pipeline | A delta's base is then the last ack, also after a refusal. A lagging holder gets the newest record once |
| An ack is a count of pieces | A token and sequence for each name | The link is reliable and ordered, so one ack of four bytes ends a turn |
| A revision in each pair | A request that names the old holders, as in the model | After A to B to A, a delayed request for B would pass, without catch-up |
| The heirs are the pair in the previous view | A field `heirs` | A data loop sees every view of its generation |
| Only holders of the best level, even if that leaves one | Filling the pair from the host's zone | That zone's loss would remove an heir, and one heir proves nothing |
| A holder refuses a fourth host, and the host tries another | Rendezvous hashing | Hashing gives a Poisson load, with 7 or more hosts on some of 1,200 members |
| Holders accept a stream before acks become joint | Joint acks at once | A dead candidate would stall the host's outputs |

## A zone of 400 members

`replica-copies/PairTimeline.java` on `fleet-zone-loss.yaml` beside it: 1,200 members and 24,000 actors, so far fewer than a full fleet's.
No member ever served more than three hosts, and no state was lost.

| Time | Event |
|---|---|
| 9.3 s | A view evicts the zone that crashed at 6 s, which breaks all 800 pairs |
| 10.9 s | Two further views have repaired them |
| 21.5 s | The zone, which restarted empty at 20 s, has pairs |
| 45 to 60 s | After its slow start, 641 of the 800 hosts have moved one holder to it, in 24 views |

Those 24 came in twos and threes, because a request that arrived during a ballot kept the previous batch's deadline. It now begins a
new batch.

## What the search found

Before each change the search ran 150 to 400 seeds of `scenarios/search/replicated.yaml`. None violated S1, S5 or S11.

- **A move through the store froze a match for a whole outage** of the database (seed 38100001186). Placement moves some actor every few
  seconds. A store round trip before each move hid it in 400 seeds, and was dropped when moves no longer used the store.
- **A returning node sent a reservation under wire version 4,** which ended its process (38100001540).
- **A full holder's drain never ended** (38100002746, with `replication.max_copy_size` at 400 KiB). It refused the record whose header
  sends the heirs to the store, and the host did not repeat that header with the older state. `FullHolderTest` has the schedule.
- **Nodes that host nothing kept pairs,** seen in the same trace.
- **A false violation of S6** for the move of an activation that only refused a lost name (38100003098). It has no state to hand over.
- **Wrong guess:** that the workload's fan-out would work unchanged. It numbers a message in the handler, and the output gate reorders
  those of different actors, which gave 93 false violations of S3 in 165 seeds. The scenario reader now refuses the combination.

The search found the six `replica-*` planted bugs at seeds 3 to 28: five as S11, and the missing catch-up as S7.

**Open.** A host whose links are delayed by about 1 s stays a member, and a replicated request crosses that delay twice, so its callers
time out and S7 fails (38100001153, 38100001842; `open-failures/replicated-delayed-host.yaml`). A request to another kind crosses it once.
