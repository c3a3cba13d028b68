# A rolling restart without a stall

## Problem

A graceful restart must lose no request and delay none by more than 250 ms. At commit 62730a2 the two simulated fleet
scenarios had maxima of 1,968 and 753 ms, 17 unknown outcomes and 469 refusals as overloaded. Twelve real processes had
a maximum of 1,151 ms.

## Causes in the simulator

They come from the first three machines of `scenarios/fleet/rolling-restart.yaml`, in windows of 10 ms.

| Cause | Evidence | Change |
|---|---|---|
| A draining node sent `SYNC` to every peer that it had ever sent to | 9,261 queue drops in 10 ms; the probes then used up the retry budgets, which refill at 1.7 tokens a second | Only peers with a one-way message or an unanswered request, 32 every 2 ms |
| A new name in a moved shard waited for the view to settle | The paced entries of 2,500 actors take 0.8 s (calculated); requests took up to 1,015 ms | The former primary hands over its taken names |
| A joiner waited up to 50 ms between snapshot pages | Joiners installed their view 100 ms and more after the members | The gap grows with the number of joiners |
| Members sent to a joiner before it knew of its admission | 7,136 rejected datagrams in 100 ms; the next probe waited for a token | The joiner asks those senders to repeat |
| Half of the members pulled a delta of 30 drains, in steps of 50 ms | 389 members were late by more than 40 ms | A delta is announced by its length in bytes, not by its number of changes |
| An existing name waited for its entry at the new primary | 205 to 233 ms, where one host had several of the machine's shards | The new primary redirects to its predecessor, which keeps its entries as hints |
| A fence's request for a lazy ack counted as a timeout | The host of a popular name refused its own requests as overloaded, and held replies for over 100 ms | That probe needs no token |
| Callers sent to a joiner at once | 5 refusals as overloaded among 240 nodes | They use the backup until the view settles |

The changes were measured in groups, not one by one:

| State | Longest request | Unknown | Overloaded |
|---|---|---|---|
| Before, 3 machines | 1,958 ms | 1 | 67 |
| The first five changes, 3 machines | 233 ms | 0 | 13 |
| The first seven, 6 machines | 75 ms | 0 | 0 |
| All eight, 40 machines | 141 ms | 0 | 0 |
| With the gradual take-over below, 40 machines | 76 ms | 0 | 0 |

## Handing over taken names

[The rebuild](registry-rebuild.md) has no hand-off, because a copy of the entries races with releases and grants that are
in flight. Options for new names in a moved shard:

| Option | Why not |
|---|---|
| A faster `registry.transfer_rate` | The heal storm needs the pacing, and one paused member still delays the settling |
| A sealed hand-off of entries | A release that reaches the old primary late would leave a permanent entry at the new one |
| Admit a joiner without shards, and give it shards in a second view | One more view per restart and a new member state; it does nothing for a drain |
| The hashes of the taken names | Chosen |

The hashes are never authoritative about an owner. They only say that all other names were free, and they are dropped
when the shard is ready, so a stale one delays a grant and nothing else. They cost 4 bytes a name. A reclaim still waits
for the rebuild. The models in `models/` do not contain this step; the search and the planted bug `taken-name-granted` cover it.

A wrong guess: sending the entries of other shards before a draining node's own would have shortened one wait. It was
removed when the redirect to the predecessor made the order irrelevant.

## Real processes

All figures are from eight cores of a busy machine, with JDK 25 and 40,000 requests a second per node. Two causes remained.

**The first view change deoptimized every node.** The message path had been compiled without its branches for bounces
and flushes. The warm-up now restarts three nodes in memory under about 2,800 requests, which costs 0.5 to 0.65 s more CPU
time per process. With four nodes, the longest request during the first drain was 159 and 73 ms without it, and 58 and
33 ms with it. It did not change the time after a join.

**A cold JVM redirected every caller of every name in its shards.** Callers now move to a new process shard by shard,
over 5 s. With twelve nodes, the requests of other nodes that took over 100 ms during the first join fell from about 350
per node to about 15. The longest request after a join was 119 to 454 ms before and 111 to 323 ms after, in one run each.

Longest request during four restarts among six nodes, alternating:

| Commit | First run | Second run |
|---|---|---|
| 62730a2 | 533 ms | 1,040 ms |
| 1f312c4 | 92 ms | 84 ms |

Twelve nodes at this rate need over seven cores, so on eight the new JVM's compilers compete with the data loops. That run
still misses: 323 ms, with p99.9 at 84 ms, counted from 12 s. It had no unknown outcome, and ready nodes refused 5 of 44
million requests. Most slow requests are the joiner's own, because the workload sends at its full rate from the first
lease. The first seconds of a run, when all JVMs are cold, are slower than any restart; `check --from 12s` leaves them out.

Not tried: a warm-up over real sockets, and keeping the former primary as the route where the backup is another node.

## Refusals by the restarting node

The workload keeps sending on a node that has no lease yet or has announced its departure, and that node refuses. Holding
these requests would make them wait for the join, which the leader batches for 100 ms to 1 s, and a leaving node cannot
answer them at all. A gateway refuses them too, and reports that it is not ready. The workload is unchanged, and the report
counts them as `refused_by_restarting_caller`.
