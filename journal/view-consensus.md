# Agreeing on views, and whom to evict

Figures here come from the control-only test harness (`ControlCluster`: 0.5 ms latency, no queues) with one seed, unless a
scenario is named.

## What was read

Two files of Rapid (`lalithsuresh/rapid`, commit 019368d): `MultiNodeCutDetector.java` and `FastPaxos.java`.

- Taken: one single-decree consensus per configuration, with every message naming its configuration.
- Taken: the cut detector's two watermarks. It emits nothing while any subject is between them, so that a group of failures is
  one change. Here the watermarks are ages of silence, not report counts, and the wait is capped.
- Not taken: the fast round. Every member broadcasts its vote (1.44 million datagrams at 1,200 nodes) and it needs about three
  quarters of the members, so it cannot decide an even split.
- Not taken: random delays before a classic round. A rank order needs no delay when the first rank works.

## The evidence for an eviction

The starting design batched SWIM verdicts. Its own model put the last verdict of a 500/500 split at 10.6 s, which with a 4 s fence
misses the 12 s failover target, and verdicts that trickle in would spread one split over many views.

The lease relay already hears from every member twice a second. Making it the proposer gives three things for no extra traffic:
heartbeats from all members, so a whole split shows within 500 ms; a pre-vote, since members vote only at a node that works; and a
channel for drain, leave and "I have accepted", so a new leader needs no hand-over. The SWIM-driven variant was not built.

| 1,000 nodes, until the new view has settled | No loss | 5% loss |
|---|---|---|
| One crash | 3.3 s | 3.7 s |
| Crash of the leader | 3.8 s | 4.3 s |
| 500/500 split (one view each time) | 3.6 s | 4.6 s |

## Wrong guesses about silence

Each of these evicted a healthy node or never evicted a dead one.

1. **Count rounds only while the time of the last quorum advances.** With a third of the nodes paused, that time kept creeping
   forward for 2.5 s after the leader was cut off, and nodes that paused at the heal were evicted (3 of 8 cut lengths). With
   exactly a quorum it stalled so often that a split took over 15 s. Replaced by a count: a healthy node is on a majority
   side, so when the leader's cut ends, the answering members at least double. Growth by half restarts all counts.
2. **Forget that record at a new view.** A join decided at the heal erased it (`regressions/cut-leader-counts-silence.yaml`).
3. **A poll that was sent is a poll that was missed.** A leader with 78% outbound loss evicted a node that everyone else heard.
   Helpers now confirm each request. A confirmation and a reply share the lossy link, so 13 confirmations without one reply are
   unlikely at any loss rate.
4. **Three random helpers find any bridge.** With 1 bridge among 10 helpers, 39 draws miss it 1.6% of the time, at every attempt.
   Helpers now rotate, a successful one is remembered, and the last two rounds ask up to 512.
5. **Rank the oldest member that is not dead first.** When SWIM marked the dead leader, the next oldest displaced the node that had
   taken over, and its counts started again: 7.2 s instead of 3.8 s on 3 nodes.

One case remains and is inherent in Paxos: an eviction that one acceptor took while its subject was deaf must be adopted by the next
ballot, even the subject's own.

## Joins

A view admits at most as many members as continue, so joiners that never arrive cannot take the quorum away. A cold start
therefore doubles: 1,000 nodes form in 0.9 s, and in 3.4 s at 5% loss.

| Step | Effect |
|---|---|
| The proposer sends every copy, paced at 8 MB/s | 13 MB from one machine at the heal of `heal-storm.yaml`, which filled its 100 Mbit link |
| Returning addresses omit address and machine | 7 bytes per join instead of 18 |
| Acceptors forward large proposals in a tree of fan-out 4 | The proposer sends 4 copies, and then only to those that have not answered |
| Limit joins by 8 KiB, not by send rate / members | `headroom.yaml` forms 5,000 nodes in 5.5 s instead of 19.4 s |
| Joiners repeat after 90 ms, and a crowd's batch waits 300 ms | A heal at 5% loss takes 1 view, not 2 to 4 (2.4 s instead of 5.5 s at 1,000 nodes) |

The heal was still a burst after the tree; see [heal-pacing.md](heal-pacing.md).

A joiner first had no history. When it was the only survivor ahead of a lagging member, the two were a quorum that could not form.
Forwarding the request to an older member did not help when those were dead, so a snapshot now ends with the latest deltas.

A non-urgent view first waited at most 2.6 s for its parent to settle, or 0.5 s once everyone had reported. A joiner's report of 0
counted, and with a restart per second and a fifth of the nodes paused nothing settled for 10 s. The short wait now needs the
parent view to be settled, and the long one is 4 s.

## Recovery

Keeping the survivors as members would save their actors, but the lost majority may have evicted them and granted their names. So a
recovery seals everyone and founds a view of one, which reuses the join path. The second seal pass proves that there was a moment
with no member, even if a sealed process restarts and forgets.

The first version put a second attempt 1 above the previous seal. In 23 of 3,000 random schedules a recovered cluster lost its
members at once, and the next recovery reused a number. A seal now counts as a known view, and is stored in the hint.

A node with a stuck data loop first ended its membership. One slow handler on every node would have destroyed the quorum for good,
so it now only goes silent.

Two more came from the schedule search. A lagging member that the only node ahead had marked dead could neither refute nor catch up, so a
catch-up request now carries no incarnation. And a recovery sealed a cluster whose joiners were still pulling their view, so a welcomed
joiner now holds it back.

A recovery also ended a working cluster. Its survey took 2.4 s across the end of a split. The early replies came from a minority, and
the late ones from members that had been evicted in between, so the sum showed no quorum although one had always existed. Two
consecutive surveys must now agree, as in a double collect. Keeping a sealed leaver alive, the first guess, would only have shortened the outage.

## A proposer that evicts itself

A leader had to complete an accepted proposal that evicted the leader itself. Its one announcement did not arrive before its membership ended, and the
other acceptor waited 12 s for a quorum. A removed node now keeps that decision, and sends it to any member whose notice shows the parent view.

## Joiners that are slow to arrive

Two schedules marked a joiner dead. Its welcomer had paused, or was stranded in an old view, and the joiner tried other nodes only every
400 ms while it answered no ping. It now answers from its welcome on, ignores stranded members, and downloads from whoever pings it.

## Crash loops

Two addresses that restarted every 1.2 s and lived for 50 ms stayed primary and backup of one name for 16 s. Each view replaced the dead process
with another dead one, before an eviction could move the shards.

| Option | Result |
|---|---|
| Delay the third admission of an address within 20 s | Fixed the schedule, but failed three tests in which quick, healthy restarts must rejoin within 2 to 5 s |
| Count only generations that never completed a view | Not built: a process that lives for 200 ms completes its view and is still down most of the time |
| **Add up the time for which the address was a silent member** | Chosen. A quick restart adds about 0.1 s, and a loop reaches the limit in its second to fourth cycle |

## A cut leader that counted a quorum

`evictsNoHealthyNodeAfterTheLeaderWasCutOff` failed after an unrelated change of timing, and its schedule failed for 3 of 800 other seeds. On a
side of 27 of 60, the leader counted 30 to 33 answering members. Paused helpers were forwarding replies from before the cut. It therefore did not
restart its counts at the heal, and evicted a member that had paused in between. The restart now applies from under two thirds: 0 of 1,600 seeds
fail. A timestamp in each poll would remove the stale replies themselves, but changes the wire format.
