# The checkers excused broken promises by unrelated faults (F92 to F97)

**Found by** a model-run review of the checkers against the promises. 21 scripted histories broke a promise and passed.

**Cause.** The checkers asked whether the cluster had a fault or overload, and not whether the name's own path had one.

| | Excuse | Now |
|---|---|---|
| F92 | Any refusal or dropped datagram explained failed calls, and discarded a proven outage. Real processes could fail for 2 s | Only those on the call's path, and only for P5. The 2 s need a recorded stall on the path. A failed call's event names its primary, in a trailing field that older readers ignore |
| F93 | Drops as `overloaded` were never questioned. Any slow node excused any drop, and any failure a surplus of ends | A drop needs load or a fault on its path, from 5 s before it was sent. A surplus needs a node that failed before it had reported |
| F94 | Any fault, and any caller's answer, restarted S7's clock | Each caller has its own clock, also for P4. A fault of the name's host restarts it once for each activation, and so does a new quorum |
| F95 | S6 ignored rebalancing, and the 30 s after any fault. S9 counted admitted calls | S6 covers each move, and overload explains no `unknown`. S9 compares the answers with the capacity that the same hosts have shown |
| F96 | Pauses less than 1.5 s apart added up | Only if the process runs for less than a twentieth of the pause, which is the CPU factor of a starved node |
| F97 | Another machine's clock error excused an overlap | No allowance between nodes of one machine, for S1, P4, S5 and S6 |

**Tests.** The 21 histories, in `CallStrictnessTest`, `MoveStrictnessTest`, `ClockStrictnessTest`, `OneWayCheckerTest`, `OverloadCheckerTest` and
`FalseDeathCheckerTest`. Four older tests asserted an excuse, and now have a history that deserves it: `countsAnOutageFromTheFaultOfItsOwnHost`,
`treatsBackToBackPausesAsOneLongPause`, `countsEachFate` and `balancesTheLedger`. Seeds 71000000500 to 71000001499 of the small search had no violation.

**Failed attempts.** A capacity for each node failed `slow-machine.yaml`: one of four slow nodes fell from about 70 to 20 answers a second, while the other three
kept 90 to 100 each. It is presumably their router, which spends its CPU on their messages; that was not confirmed. The capacity is now that of a machine's slow nodes together.
A count of 256 open messages was at first the only sign of an actor's backlog. That falsely failed seeds 73000003386 and 74000002032, whose relays handle a few messages a second; a long wait now counts too.

## A second reading

An independent review of these changes found four rules too lenient, and the seed search found one false report.

| Rule | Fix | Test |
|---|---|---|
| Read-only disks on half of the members turned P5 off | Only while a running node needs an admission | `ConvergenceCheckerTest` |
| A slow handler excused every drop whose path touched its host | It excuses none | `OneWayCheckerTest` |
| A replay took any repeated view number after a full stop for a new cluster, and so hid a recovery that violates S1 | Only number 1, which no recovery installs. A founding with a token floor that repeats a number is reported, as in 0.2.0 | `ReplayStrictnessTest` |
| `allowOutage` waived every inconclusive reason | Only those of an outage | `AvailabilityCheckerTest`, for the classification |
| False S9 in seed 71000002460: the evicted node was 126 times slower and hosted a handler of 804 ms, so one request took 101 s | S9 requires the eviction of a node that cannot answer in time at the lowest admission. It is accepted if one handler outlasts the request timeout | `OverloadCheckerTest` |

## What still excuses more than it should

[bug-checkers-weaker-than-release.md](bug-checkers-weaker-than-release.md) removed most of the remaining excuses. These are left; the first two are expected
failures in `OneWayCheckerTest` and `ClockStrictnessTest`.

- The trace does not name the target of an untraced message, so a fault of any node at that time excuses its drop.
- A replay aligns each process's clock separately, and keeps the allowance between the nodes of one machine.
- The trace names neither a call's backups nor the target of a move that never arrives, nor the shards of a later view. A concurrent fault of any node excuses those.
- A host that is slow from its start has shown no capacity; `SlowMachineTest` knows the true one. A slow router may fall short if its machine does not.
- A node that is over 20 times slower counts as impaired. So `deploy-on-busy-machines`, at 60 times, passes with its `unknown` outcomes, which `OpenFailureTest` counts by itself.
- The two runs on many machines after which the allowance for clocks was widened were not repeated.

**Cost.** One to two bytes for each failed call in the trace, which changes the digests. The checkers keep the calls that end as `unknown`, grouped by second and path, until the run ends.
