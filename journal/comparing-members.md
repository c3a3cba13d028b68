# Comparing members

A node judged only itself. It cannot tell its own fault from one of its peers or of everybody, so it either kept names that it could not serve, or
an earlier fix did harm in a shared outage. Three faults were open. Each now takes its verdict from a comparison.

## Data ports that reach only a minority

[The first attempt](bug-data-ports-split.md) required a quorum on each node, and evicted a healthy one beside stalled loops. Now `DataPathProber` only
reports whether it reaches a quorum, a minority or nobody. Renewals carry that, and `MemberComparison` impairs a member only while another reports more.

| Choice | Reason |
|---|---|
| Two probes a second, in rotation, also under load | A minority whose inbound datagrams are dropped has no stalled link to notice. The old probe went to the peer that had answered last |
| A census passes once its answers lead by 12 | A crash must not make every member probe a quorum of 1,200 |
| Three levels, not two | Under `available`, two healthy members of four reach no quorum, but more than the two blocked ones |
| Short probes pass without a lease | An excluded member could otherwise never withdraw its evidence. The old rule let it expire, and a pause withdrew it |
| A member that reaches one member with a quorum stays | Its links find that relay, and an eviction would lose its states |
| The evidence counts after 1.5 s, not 3.5 s | The comparison, not the wait, now excuses stalled peers |

The first version gave a minority no probation, since only a node's own verdict started one, and it rejoined at once.

**Tests.** `NodeImpairmentTest` has both sides: minorities of up to 27 of 81 members, and outages of all data ports, stalled loops and blocks of 3 s.
Schedule 80000010779, with pauses beside blocked ports, failed 8 of 20 seeds and now none.
**Cost.** An idle member sends and answers two probes a second, in place of one in 2 s. Under wire version 4 only a member that nobody answers is evicted.

## A member that alone loses the store

| Option | Result |
|---|---|
| Evict it | Its plain actors lose their state |
| Move its durable actors | [Built and removed](bug-node-without-store.md). An actor with an unconfirmed write, held outputs or timers of its own cannot move without a loss, and those are the busy ones |
| **Send its store calls through another member** | Chosen (`StoreForwarder`). A call carries its token and sequence number, so it does not matter who runs it. Nothing stops or moves, and `Checkpoints` and wake-ups work too |

The comparison is between two members and not at the leader, because the member that will run the calls is the only witness that matters, and an
idle one must be asked. It must answer three probes while the own store answers nothing. Forwarding in vain costs one hop, so a read suffices as the probe,
which a move could not have relied on. The calls that hang are then failed, and their callers repeat them; the store ignores a late one by its sequence number.

A successful probe first ended the forwarding, so a node whose database only refused its writes never began it. Such a probe now lets one real call run as a
trial, and only its success counts. A failed trial is forwarded: left to its caller, one actor's repetitions were the trial each time. A probe that writes was rejected: an application's own store has no such call.

**Tests.** `UnusableStoreTest`, and `HungStoreTest` on real nodes.
**Cost and limits.** One member carries the calls of another. Its peer's departure costs about 3 s more.

## A member without memory

Renewals say whether a member is full, and acks list those members. A full primary passes a start straight to one with room, and an admitted actor whose restore the heap
rejects moves there. If all are full, nothing moves and a start is refused without a further hop. Rejected on paper: passing a start from member to member, which multiplies
the messages of an overload.

The timers of a waiting restore had to count as started by `onStart`, or the actor declined the move. Rebalancing then began to offer such actors to full members, and each rejection
restarted one under a new token, so it now skips them too.

**Tests.** `LowHeapRestoreTest`.

## Frequent short pauses

The promise counts a node as healthy if it runs for a twentieth of each pause, and `ProgressReporter` required 100 ms. No comparison is missing here: the control loop has already
shown that the whole process paused. The reporter now uses the promise's ratio; [the earlier experiment](bug-repeated-pauses.md) has the figures. Both of its schedules now pass 20 of 20 seeds.

## A full stop beside a member without the store

An independent model-run test stopped a cluster 1 s after one node had lost its database. That node never completed its rows, and a quarter of the matches
came back as `STATE_LOST`. It had looked only for a peer that does not drain. It now takes a draining one if there is no other, and its backups stay until it is done
(`UnusableStoreTest`, which failed before for three of four delays).
