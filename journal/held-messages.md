# Keeping accepted one-way messages

## Problem

After [endings](endings.md), one-way messages were counted when dropped, but still dropped as `unavailable` where waiting would have delivered them.
A saturated socket run dropped three without any fault, and drains during a store stall broke P4.

A temporary build logged the call stack of each such drop. In about 190 schedules that were biased to drains and pauses, 53,000 of 86,000 came from a receiver's
refusal, mostly that of a primary during a failover. Nearly all others came from a lost lease, or from a cluster in which every member drained.

## What changed

| Change | Effect by itself |
|---|---|
| A primary returns a one-way message during a failover, and its sender also holds it while the host is marked dead | 60 simulated nodes with matches lose one machine and then three: 274 dead letters before, 0 after. CPU time (42.7, 42.4 s) and failover (4.98 s) are the same |
| A caller overtakes a one-way message only for a name whose requests have waited for 10 s, or whose route is marked dead | See below |
| It abandons the route of that name, not of the name's shard | See below |
| A draining node routes until its effects are complete | Three P4 schedules pass. In one, refusals fell from 3,166 to 206 |
| While all members drain, the leader routes until it is alone | Found by reasoning about the deadlock below; `EndingTest` covers it |
| A draining member tells a joiner that it still takes messages | Replaces a guess from the view |

New messages are still refused while a name's host is marked dead, so a failover does not fill the senders' memory.

## The saturated machine

Seven runs of `matches` with 30 to 67 processes on 8 cores dropped nothing, although up to 74% of their calls failed. With 60 processes, a ramp of 10 s and bursts of
6 to 30 busy loops, one run dropped 3 messages: a member had returned them after later ones had gone around it.

The first guess was the wait of 4 s before a caller overtakes. With 10 s, and only for waiting requests, one of three runs still dropped 5. Giving up was recorded for a whole shard, so one
name's request also made the late bounces of other names look overtaken. `RouterTest` shows that, but the run was not
reproduced with diagnostics, so this cause is inferred.

That did not end the drops. Fifteen later runs, which also had the optimizing compiler again and were more overloaded, used this load for 70 to 100 s, with bursts of 8 s:

```sh
./kinetra run scenarios/matches.yaml --transport sockets --set cluster.nodes=60 --set workload.actors=150000 --set duration=80s --set workload.ramp=10s
```

| Result | Runs | Cause |
|---|---|---|
| 1 to 33 counted drops among 20 to 97 million messages | 7 | A stream between two live nodes stalled for over 10 s while a request waited behind the message |
| 5 messages without an end | 1 | Sent 11 to 13 s before the end, while moves took up to 15 s |
| 9 messages without an end | 1 | Probably in the mailboxes of a node that was evicted later |
| 66 messages without an end | 1 | **Not established**, because the trace was not kept. Most went to one session, and 2 untraced ones came just before |

All fifteen failed, most also for moves of over 10 s (S6) or late timeouts (S3). A routed stream's recovery advances by at most one tick per poll, and eight times slower on a slow path, which is the first thing to examine.

The 66 fit a session that waited, during its move, for two messages that kept bouncing. One such circle existed: while a primary sheds load, the default route is its backup, whose stale hint leads to a node
that sends the caller back to the default route. A second bounce without a suggestion now goes to the primary. A log of old held messages showed up to 31 attempts, but some of those did pass through the primary.

## What failed

- **Holding messages for a leaving primary while all members drain.** The leader cannot be removed before the others, and they waited for it with their output. The stop of the cluster took over 35 s.
- **Deleting the watermarks.** They are needed when an actor moves to a node at which an abandoned request arrives later. Never overtaking a name's own request would make them redundant, but that
  caller could then not reach the name until its primary is evicted. This was not built.

## A lasting delay

With 400 ms of delay, the three hops of a routed message exceed the deadline. The simulator delays shared memory too.

| Signal for bypassing the routers | Result |
|---|---|
| The average round trip of all links | Not built: a congested network would turn the routers off, which multiplies the datagrams |
| The smoothed round trip to the own router | Converged too slowly, and routers have no such hop. One of three schedules still failed |
| Every sample within the machine is long for 3 s, and neither end is overloaded | Chosen. None of the three fails |

Without routers, 200 ms of delay after a period of faults failed P5 in 15 of 40 seeds. A rarely used link counted as stalled after 200 ms, so lookups alternated between primary and backup. Adding the
node's average round trip to that timeout left 15 of 40: such links also kept the relay of a fault long past. With a direct copy whenever the path's test is due, 1 of 60 fails. In that one, a link had only just
begun to test its path.
