# A wider search

Independent tests found K1 to K16 on paths that no generated schedule reached. These additions each have their own random stream, so a seed keeps its earlier random faults. Its aimed faults follow the run, and can change.

| Addition | How |
|---|---|
| Upgrades from wire version 6 | Half of the generated upgrades, and a further one for 10% of the replicated schedules |
| A stop at its timeout | `leave` with `timeout`. The simulated disk keeps the final states, and gives their view to one reader |
| Store failures | `store_failure`: all calls, saves, or only their confirmations, on all nodes or one |
| Full holders, growing states | `replication.max_copy_size` of 1 to 64 KiB, and `state_growth` |
| Replication with cores | `scenarios/search/replicated-cores.yaml` |

## The checkers

- To other members, a stop at its timeout is a crash, and a crash of all nodes excuses any loss. So a node that returns with its final states before the recovery now counts as not failed. `StopAndStoreFaultTest` shows that ignored final states then violate S11.
- A name whose holders are full needs the store. Five of the first 100 seeds reported that. The trace now has each refusal, and each plan of a host to have no holder because one was full. Either excuses a stall that begins within 2 s, so a refusal that is never retried excuses nothing.
- A store failure counts as a stall of all nodes, even if it hits only one node or only saves. That is wider than the fault.
- A first gap of a subscription is accepted after 1 s or a failed read, as the protocol now says. Seed 6 of `replicated-events.yaml` had reported it.

## Results

| Scenario | Nodes | Seeds from 8300000000 | Failures |
|---|---|---|---|
| `replicated`, before the checker changes | 3..12 | 1 to 100 | 19 (P5, resembles `emptied-read-only-disk`, not traced), 52 (`finished-successor-after-stall`), and four that now pass |
| `replicated`, before the last of them | 3..8 | 101 to 250 | 126 (fixed, below), 172 (`crash-after-stop-with-timeout`) |
| `replicated` | 3..8 | 301 to 500 | 452 (`stop-at-timeout-in-store-outage`) |
| `replicated-cores` | 8 | 501 to 560 | None |
| `replicated-inputs` | 3..6 | 12 seeds from 601 | 604 (S6) |

**A node crashed during the upgrade from 6 to 7.** A holder got its host's demotion before the view that activates version 7, and the encoding of its answer threw. The answer to a successor query had the same defect, and has no test.
Both answers are now encoded with the version that their request proves. `scenarios/regressions/demotion-precedes-wire-version.yaml` failed 8 of 8 seeds without the fix.

**Three schedules reported states lost after a stop at its timeout**; see [the open failures](open-failures/README.md). The generator first drew timeouts from 2 ms, which no node accepts, and seed 2 of `replicated-inputs.yaml` failed at 12 ms.
It now draws from the lowest `node.drain_timeout`, 100 ms, with which that seed passes. Its loss also occurs at 100 ms with 5 ms of latency, as `scenarios/regressions/empty-nodes-stop-before-demotion.yaml`, which has since been fixed.

A host whose only possible holder is full loses its whole pair, and then needs the store for every name. One traced run stayed so for 29 s.

## Not shown

No reverted fix has been found by the search yet. Without the demotion (K6), and without the repeated offer (K11), about 100 seeds each had no failure; without the final view (K8), 15 had none. The time allowed no more.
The replicated matches never call `persist`, so they cannot reach K1.
