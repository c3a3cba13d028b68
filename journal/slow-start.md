# Slow start, and calls that go around a shedding primary

## Problem

A restarted process got all its shards while its JVM was cold. Their actors ran elsewhere, but every uncached call went through it.

## Choices

- **Who starts slowly.** A new process does. One that rejoins is warm, and reclaims its suspended actors locally only if it has its shards. In a cluster that is still forming,
  everybody is cold, and the founder would get all the first actors.
- **A limit.** A rolling restart of three nodes would leave all shards to one. Slow starts therefore end when they are no minority. Ending them at every drain was rejected, because a fleet's deploy needs them most.
- **Few views.** The leader collects the requests for a step for 4 ms per member, and at least a second. With one second throughout, 1,200 nodes had a view every second for 70 s after a return.
- **The route.** A moved shard keeps its former primary as the route until the view settles. That replaced the callers' timed take-over.
- **The detour has a price.** A name on the shedding primary costs five messages instead of two. A caller therefore detours only if it does not shed itself, and
  for a minute after that primary has gained shards or while a budget lasts. Each call to a remote name adds eight needless detours to it. At first one remote name sufficed, and on 40 busy machines 13% of all calls were redirected, partly for that reason.
- **Leaving a route needs a flush**, which costs the primary as much as a request. One answered flush now covers all its shards. Beside forwarding that reordered calls, because a flush waited only for its own shard's forward; forwarding has been removed.

## Results

Traced requests between the nodes that did not return, in the simulator:

| Run | Build | Failed or refused |
|---|---|---|
| 120 nodes; 20 return and are 100 times slower for 45 s | Slow start, without the admit share | 4,369 of 138,633 |
| | With the admit share | 0 of 138,657 |
| 16 nodes; 4 return, and become slow once they have their shards | Detour while the primary counts as shedding | 347 of 58,651 |
| | Also after each refusal by the gate | 0 of 58,648 |

The gate refuses a few percent before a node counts as shedding. Detouring at the lowest level would have made a busy fleet detour all the time, so the refused call itself takes the other route.

A shedding primary also lets new on-demand actors start elsewhere. With four of 16 nodes 300 times slower, that and other changes of the same hour took a crash's failover from 16.0 to 7.0 s in one run.
Four later seeds gave 3.7 to 28 s, because calls to the slow primaries still timed out.

## Actors follow their shards

Balancing found only some of a joiner's donors, and filled it with other actors. A node now pushes the actors of the shards that it loses, unless they have peers there. Share of the requests that were redirected, in single simulated runs:

| Return | Balancing alone | With the rule |
|---|---|---|
| 420 of 1,200 nodes rejoin; 15 and 40 s later | 16 and 12% | 6.9 and 5.2% |
| 60 of 300 restart; 25 and 55 s later | 6.2 and 4.8% | 4.4 and 3.0% |

The number of moves changed by under 3%.

## Faults on the way

A joiner without any shard still delayed calls. A caller whose last message for a shard had gone to the joiner's predecessor flushed that slot first. With 20 of 120 nodes 300 times slower, that
failed 118 of 52,898 requests.

The view history undid only the slots in a delta's lists of changes, and so missed the steps. A joiner whose view was no longer current got a wrong shard table and rejected the next delta. The search
showed it as about one false eviction in 300 seeds. The history now compares the slots.
