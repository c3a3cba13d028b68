# Starting a match in one piece

## Problem

On 40 machines, `matches-faults` needed 8, 15 and 25 s to fail over a machine, a fifth and a third. Lost actors started on their primaries, so all their ticks crossed the
network until they had moved. After a third that is about 8 million remote messages a second, which pass through one loop in ten, the routers. That is probably why cores stayed idle.
[A scaled copy](anchors/lost-third.yaml) refuses about 80% of all requests for 6 s, and recovers only when the last session has moved.

## Options

| Option | Assessment |
|---|---|
| The anchor's name selects the shard, as Redis hash tags do | Cheapest, with no claim or redirect. But the declaration would be part of a name's identity: two releases that differ in it would run two owners, and wire version 4 cannot carry it |
| Entries and hints remember the anchor of `placeNear` | Memory for each name, and it is lost with the primary and the backup. It does not help a creation |
| All actors of a lost host start on one survivor | Needs no anchor, but doubles that node's load, and a lost primary does not know the former host |
| The kind derives the anchor from the name, and the primary passes the start on (chosen) | A preference only, so a wrong one costs a move. It uses the existing path of a primary that lacks the kind |
| A restarted actor starts the names that it calls (chosen, for groups that nobody declares) | Limited to 256 messages and 10 s. At all times, it would pull shared actors off their primaries |

## Each change by itself

Single simulated runs of `anchors/lost-third.yaml`. The minority's callers cause about 30,000 of the refusals in each.

| Build | Placement | Failover | Refused | Ticks handled | Regrouping moves |
|---|---|---|---|---|---|
| Before | `placeNear` | 6.7 s | 57,096 | 95.2% | 13,791 |
| Anchors alone | `explicit` | 5.4 s | 33,455 | 98.9% | 19 |
| Neither rule | `automatic` | 7.2 s | 55,622 | 95.6% | 13,464 |
| The caller's rule alone | `automatic` | 5.6 s | 33,169 | 98.8% | 1,056 |
| That, but a later bounce may redirect the start, as it used to | `automatic` | 7.8 s | 48,867 | 97.6% | 6,017 |
| The caller's rule | `place_near` | 5.9 s | 34,241 | 98.8% | 1,068 |

The fifth row was my first version. The second tick bounced behind the first, its suggestion replaced the first one's, and half of the sessions started on their primaries after all.

A short backoff for starts that are passed on changes nothing here. It, and a new backoff once a name has accepted a message, fixed a search failure (S10): a backlog for an actor that stopped
at once drained at two messages in 0.8 s.

With a split, a crash and the heal on 90 nodes, `explicit` made 54 regrouping moves for about 11,700 new actors. The [fleet](fleet-anchors.md) made 0.04 for each.

## The price

A start on another node takes about seven messages, and they all fall into the failover. Where the remote ticks would have fitted, that is slower. Nine real processes on three shared cores, with
54,000 actors, lose a third; alternating runs on a busy machine:

| Build | Failover, s | Regrouping moves per new actor |
|---|---|---|
| Before | 4.8, 4.2, 4.1 | 0.74 |
| Both rules | 5.2, 5.1, 4.8 | 0.04 |
| That, and a node holds its own messages until its claim ends, instead of bouncing them | 5.4, 4.6, 4.4 | |

The fleet still misses 5, 7 and 10 s. Its failovers took 8.0, 11.8 and 14.2 s with `explicit`; and 6.8, 11.8, 20.0 and then 8.3, 18.1, 17.9 s with `automatic`. Each figure is the worst of 40 machines, of which some lost
half of their CPU time to the hypervisor. The median machine saw about 6, 10 to 15 and 12 to 14 s. The view comes after 4 s, the starts between 6 and 10 s, and the refusals end soon after them. A profile of that period has no dominant
part, and 16% is compilation. The next step is a claim without the first trip to the primary, which would leave four messages.

Of the fleet's 2.1 million `load` moves, about 1.8 million are the share of the 720 nodes that return.

## Hot names, and refusals without a fault

A hot name is not treated much worse. It is the only one that a caller tries often enough for S7 to see 15 s of failures. One-way messages are refused last, so while ticks overload a path,
the share of requests falls to almost nothing. In the same state, redirected requests run out of time and links stall, and both are reported as `unavailable`. The fleet's P5 violations fell into the first
gathering of all matches, while the JVMs were cold. One cause needed no overload of its own: a request whose start was passed on was refused if another node won the name. It is now returned first, as one-way messages were.

**Since [fixed](timer-backpressure.md):** [a machine that its own ticks saturate](../scenarios/regressions/saturated-machine.yaml) fails S7 with `automatic`, in 6 of 8 seeds; one run with `explicit` passed. So did one before these changes, with 8 evictions instead of 4. Its reports keep each view from settling, so no actor moves.

| Tried | Result |
|---|---|
| Moves despite a view that has not settled for 2 s | Twice the moves and a quarter fewer remote messages, but no more answers, and 7 and 8 evictions instead of 4 and 7 |
| Halving the move rate after each slow move | The overload of a cold gathering lasted 34 s instead of 22, and a cluster that used to gather during its ramp stayed overloaded. The moves are what ends it |

## Shards for a member that has fallen behind

Returned machines lost nodes just after their first shards. A member asked for them after 1.5 good seconds, the leader collected requests for 4.8 s, and none could be withdrawn. Without shards its delay was
tolerated, and with them it was evicted. In [a simulated return](anchors/slow-return.yaml), all 30 nodes were evicted and 53 calls between other nodes failed; with the withdrawal, none and none. At twice that slowness
they are evicted either way. The fleet has not run with it.

My first guess was long stalls, which late timers would reveal. The evicted node's log had none before its report, and that rule changed no simulated run.

## The other open S7 schedules

By their recorded causes, all wait for an eviction or a view, or call a host behind a bad path; I did not trace them again. In two, a name starts on one impaired host after another, which only a faster detection can end.
