# The search could not reach failing handlers, reminders, ports or disks (F99)

**Found by** a model's comparison of the search with five bugs that independent tests had found: F12, F17, F45, F53 and F54.

**Fix.** `workload.alarm` with `AlarmChecker`, and the faults `slow_handler`, `blocked_port` and `read_only_disk`. They have their own random stream, so a
seed keeps its setup and its random faults. Half of the seeds get at least one addition, and then run differently. Scenario files are not affected.

**Tests.** `SearchCoverageTest`, whose five expected failures pass. Its two tests of enum names now need a dropped datagram and a failed write.
`PlantedBugTest` has a patch for each of the five bugs, and one that keeps the changes of a failed reminder. Each fails a short scenario that passes without it. Every test run
also searches for two planted bugs; seeds 1 and 5 found them.

**What the first version showed.** Of seeds 72000001000 to 72000001999, on 3 to 12 nodes, 18 failed:

| Seeds | Violation | Cause |
|---|---|---|
| 10 | S3: a request ended 0.25 to 0.53 s after its deadline | Each had the slow actor, and a serial handler blocks the loop that notices the deadline |
| 5 | P5 or S9: calls to other actors were refused | Each had the slow actor, which ran throughout, as a part of the workload |
| 3 | P5: a node did not rejoin, or two sides did not merge | Half of the disks or more were still read-only, and an admission needs a quorum of them |

So the slow handler became a fault with an end, during which its host (at first, every node) counts as slowed, and P5 waits for a quorum of writable disks. One later seed,
72000002328, failed P3 under `available`: a node got a lower generation than the one that its read-only disk had missed. The checker now treats that like a lost disk.
Seed 72000004325 was a mistake of `AlarmChecker`, which did not count a pause of all nodes as an outage until the next reply.

**Left open.** The refusals are a bug, since S8 allows only a delay. Beside a serial handler of 0.7 s that is busy half of the time, 14 of 5,084 calls to other actors
were refused and 2 ended as `unknown`. During a deploy, the latter fail S6, as in seed 72000002358. Both [have since been fixed](bug-slow-handler-fails-other-calls.md).
`LocalFaultTest` also has seed 72000004222: under `available`, an evicted node of three is not admitted again, and serves no call, while
one of the other two has a read-only disk. That happened for 3 of 6 seeds, presumably those in which this member decides a tie.

**Cost.** Traces with the new faults have new kinds of condition, which 0.2.0 cannot read.
