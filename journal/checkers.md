# Checkers: one streaming design for both transports

## The problem

One set of checkers must judge a 5-node schedule in milliseconds (100,000 of them), 480 million
requests of `full-load.yaml`, and real processes that are killed in the middle of a write. A false
alarm in 1% of schedules buries the real ones, and a promise that rarely applies proves nothing.

## Structure

| Option | Estimate or result | Verdict |
|---|---|---|
| Merge all events by time, check serially | 6.6 events a request (47.7 M for 7.2 M). At 20 M requests/s that leaves 8 ns an event | Not built |
| Check inside the simulator's threads | Needs locks on names, and cannot serve real runs | Not built |
| Batches through four stages: node, cluster, name, sender | Only the cluster stage is serial, and it sees no request or datagram. Checking and hashing took 10.4% of the CPU samples of a shortened `full-load.yaml` (150 ms, 600,000 actors) | Chosen |

`check DIR` merges the stored streams and feeds the same stages, so there is one implementation.
That merge is serial: the incident hour took 5 min 13 s on a busy machine, and gave the digest of the
run. There P2 covered 53,085 pairs, P5 2,373 s and S2 98.6% of the node time.

The profile's largest item, 13.6% of the checkers' time, was a cache miss in each node's table of
dead incarnations, on every delivery. The first idea, a bit for "has ever been marked dead", would
have missed an old generation that the node never saw alive, so it was dropped. One array for each
partition with the highest floor of any node is exact and stays in the cache. It alone took the share
from 10.4% to 8.5% (one profile each, on a busy machine). What remains is two misses to find the
activation of a handled message (23%), and decoding.

## Order without a table of pairs

"In order from one sender to one activation" suggests the last sequence of each pair, but almost
every request of the full load has a pair of its own. Instead each sender numbers its messages
without gaps. A ring holds the unfinished ones, and one number for each host holds the highest that
it has handled. Only a message below that number needs a scan of the ring. The same numbering reveals
a request that never ends, without an event at its start. Behind the ring, one bit for each unhandled
message keeps "at most once" and "never after a refusal" exact for the whole run.

## When a promise applies

The ground truth is in the trace, as `condition` events, and not read from the scenario. So aimed
faults, tests that inject as they go, and inferred faults of a replay all work alike. Nodes that the
conditions treat alike form a group, which makes health cost groups² and not nodes².

The report's `coverage` exists because a clean verdict can be vacuous. In the first 120 generated
schedules, P5 applied for 681 of 8,929 simulated seconds.

## What was wrong

Each of these was found on real runs after 70 scripted tests had passed.

| Symptom | Cause | Replacement |
|---|---|---|
| The demo reported 0 evictions | Evictions were read from `dead` events caused by a view. A table that already holds the member as dead emits none, so these evictions were also never judged for S2 | Removals come from the views, unless a table reports `left`. Stricter |
| S2 under `available` in about 1% of schedules | The fix above exposed it: a minority removes the majority from its own views, by design | A removal counts if the new view holds half of the running nodes and its installer can reach the removed one. Asking whether the installer reaches half of them failed twice: under heavy loss nobody does, and a node that is back from a pause does. Verdicts are judged as before |
| P2 for a node that knew it was evicted and could not rejoin | It has no membership and refuses all calls | It is exempt until it is admitted again, and has 15 s from then. Narrower than before |
| P4 `not_found` under `available` for a crashed holder | Its eviction was by a side that the fix above ignores | Under `available` the holder must run on the caller's settled side, which now includes the serving side of a permanent split |
| P5 for a side with a quorum of a view that it had never received | Only the other side had learned the view that was decided as the split began | The side must also be a quorum of the newest view that it knows |
| P3 under `available` across sides | Each side numbers generations by itself | A merging node adopts the new side's numbers, and the restart rule ends once views branch. `exclusive` is unchanged |
| S2 for a generation that its node had itself ended | It answers no probe for it, so the verdict is true | Such verdicts pass; its eviction is judged as before |
| P2 under `available` for a generation that the other side gave to the restarted node | That generation is live again | The crash is judged only until then. With one lineage, P3 still rejects the reuse |
| P4 on a replay with a hole | The evicting view was in the hole | Not judged within a gap |
| Failover of 27 s for a 10 s outage | The first guess was a rarely called name, asked for after a heal. In fact a call in flight at a fault was charged to the fault before it | A fault within 1 s of a call's start is its cause |
| Failover up to 3 s too long | A rarely called name restarts only at its next call, which measures the workload | A successor counts within 500 ms of a failed call |
| Failover of 29.97 s in the incident hour | Replies that a delay fault made slow counted for 30 s after its start | While such a fault lasts, only names without a running owner on a healthy host count |
| Failover of 146 years | A host without events had been unhealthy "since ever" | Only faults within the measured interval count |
