# Where the fleet's time goes in 0.5.0

**Questions.** One machine has neither the fleet's network nor its stolen CPU time, so only 40 machines can show:

1. What a process of 8 cores does under the fleet's mix, and where the seconds of a failover go.
2. Whether the changes for speed lower the cores, the latency and the failover times of `matches-cores` and `fleet-cores-faults`, against 0.4.0 on the same machines.
3. Whether starved machines keep their nodes and answer, and whether 715,000 replicated actors start without collapsing the database.

## Method

That of [fleet-time](fleet-time.md), on three sets of 40 machines (A, B and C). Only runs on one set are comparable. *Steady* is `matches-cores` for 120 s without faults. The scenarios and the harness's costs are those of 0.4.0.
Late ticks are skipped, so a build could save cores by handling fewer. Each row therefore has the share of ticks that were handled.

## Every run

| Set | Scenario, seed | Build | Cores | Typical, slowest 1% (ms) | Refused | Ticks | Failovers (s) | Verdict |
|---|---|---|---|---|---|---|---|---|
| A | Steady, 601 | 85fa02c4 | 134 | 32, 440 | 9.6% | 99.69% | | Inconclusive |
| A | `cores-faults`, 602 | 85fa02c4 | 102 | 21, 287 | 7.5% | 99.24% | 5.2, 7.5, 9.8, 6.8 | Inconclusive |
| B | Steady, 611 | 9fd1e04a | 89 | 8.5, 75 | 0.01% | 99.97% | | Fail: 21 of P5 |
| B | The same with routers | 9fd1e04a | 97 | 9.1, 98 | 0.004% | 99.94% | | Inconclusive |
| B | `cores-faults`, 612 | 9fd1e04a | 74 | 8.1, 194 | 6.6% | 98.73% | 5.9, 5.7, 6.1, 5.2 | Fail: 3,652 of P5, 137 of S6, 1 of S9 |
| B | Steady, 611 | 0.4.0 | 128 | 24, 300 | 6.5% | 99.51% | | Inconclusive |
| B | `replicated-many`, 613 | 9fd1e04a | 57 | 13, 244 | 3.6% | 98.14% | 5.5, 7.7, 7.4 | Fail: 746 of P5 |
| C | `matches-cores`, 621 | 0.4.0 | 138 | 19, 170 | 0.48% | 99.89% | 5.5, 1.5 | Inconclusive |
| C | `matches-cores`, 621 | a36b4bcd | 98 | 7.4, 54 | 0.05% | 99.89% | 4.6, 1.0 | Inconclusive |
| C | `cores-faults`, 622 | a36b4bcd | 77 | 5.9, 90 | 6.4% | 99.13% | 4.2, 6.0, 5.8, 4.6 | Inconclusive |
| C | `cores-faults`, 622 | 0.4.0 | 103 | 16, 212 | 7.2% | 99.32% | 5.6, 7.1, 10.7, 4.9 | Inconclusive |
| C | `matches-faults`, 1,200 processes, 623 | a36b4bcd | 184 | 32, 307 | 5.7% | 97.76% | 5.8, 11.0, 11.3, 7.1 | Fail: one healthy node evicted (S2), 678 of P5 |
| C | Steady, 624 | 0.4.0 | 144 | 29, 278 | 4.2% | 99.89% | | Inconclusive |
| C | Steady, 624 | 90fb4e0f | 100 | 9.7, 262 | 0.40% | 99.50% | | Inconclusive |
| C | `replicated-many`, 625 | 90fb4e0f | 62 | 12, 153 | 3.5% | 98.13% | 5.7, 8.0, 8.3 | Fail: 120 of P5 |

Only the run of 1,200 processes evicted a healthy node, for lack of progress, on a machine without idle time whose compilers took two cores. It did not violate S3 (K58). On other machines, 0.4.0 had evicted 22.
B's failures lay around one machine that lost 48 to 60% of its time to the hypervisor, and led to [this fix](bug-slow-redirect-is-unavailable.md); those of `replicated-many` were not traced.
C's hypervisors took 3 to 12% on average. Its last steady run, with 12%, had no violation, but hardly a shorter tail than 0.4.0's, and handled fewer ticks. The profiler ran on four machines in A's runs and in B's first.

## Where the time goes

Set C. The limit of the steady load is now [counted with the workload's own code](local-targets.md). *Network* is the tunnels and interrupts. Nobody waited for a disk.

| Phase | Limit | Build | Half | 90% | Last | Loops | Compilers | Network | Stolen | Idle | The last machine |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Steady load | 44 cores | 0.4.0 | | | 133 cores | 39% | 1% | 17% | 3% | 38% | |
| | | New | | | 92 cores | 27% | 0% | 19% | 4% | 48% | |
| A killed process | 0.02 s | 0.4.0 | 1.4 s | 1.5 s | 6.9 s | 43% | 2% | 16% | 4% | 33% | 33% stolen |
| | | New | 1.2 s | 1.5 s | 3.7 s | 35% | 4% | 17% | 5% | 36% | 37% idle |
| A silent machine | 2 s | 0.4.0 | 4.9 s | 9.9 s | 17.4 s | 41% | 6% | 16% | 4% | 31% | 37% idle |
| | | New | 4.7 s | 11.6 s | 20.1 s | 30% | 4% | 18% | 4% | 41% | 42% idle |
| A fifth | 2.1 s | 0.4.0 | 5.7 s | 6.6 s | 19.1 s | 35% | 8% | 14% | 7% | 34% | Not examined |
| | | New | 5.4 s | 6.5 s | 23.5 s | 28% | 13% | 16% | 5% | 35% | 50% idle |
| A third | 2.2 s | 0.4.0 | 7.7 s | 9.9 s | 11.6 s | 40% | 11% | 11% | 7% | 27% | Not examined |
| | | New | 7.0 s | 10.3 s | 10.9 s | 29% | 9% | 15% | 4% | 39% | 42% idle |

A machine has finished when its count of actors has made 95% of its change. The idle last ones are probably still receiving moves for load, since callers saw the failovers end much earlier.
Registering the actors took 6.4 s with 0.4.0, and 8.9 s with the new build.

## The targets

| Figure | Target | Measured | |
|---|---|---|---|
| Cores for 48 million messages/s | 0.67 times | 0.70 (B), 0.71 and 0.70 (C); with the tunnels 0.80 to 0.82 | Missed |
| A typical request without faults | A third | 0.36 (B), 0.34 (C) | Missed |
| Its slowest 1% | A third | 0.25 (B), 0.94 (C) | Met in one run of two |
| Failover of a machine, a fifth, a third | 5, 6, 7 s | 4.2 and 4.6, 6.0, 5.8 s (C); an earlier build 5.9 and 5.2, 5.7, 6.1 s (B) | Met in one run of two |
| A killed process | 0.5 s | 1.0 s | Missed |
| [Replicated starts](store-cost-of-starts.md) per CPU-second of the database | 2 times | 1.15 to 2.2 | Missed, except for bursts of compressible states |
| [A pair's repair](repair-window.md) | Half of the link | 0.51 of 1 Gbit/s, 0.78 of 100 Mbit/s; one run each | Met |
| Three nodes (9e9f4c28) | No lower | 0.94, below the range of 0.4.0's three runs | Missed |

## What stands in the way

- **Cores.** The loops take 1.7 µs for a message against a limit of 0.9, and no Java method has over 3% of the profile. Sending takes 10%. Direct sends moved about 6 cores into the tunnels, and saved 8 in the nodes.
- **Latency.** The loops wait for a core 0.23 times as long as they run although half of the cores are idle, since a virtual core wakes slowly. Each loop also batches for 3 ms.
- **Failover.** The view takes 3.2 to 4.2 s, which is S2's margin for a pause of 2 s. After a kill the workload's supervisors wait 0.25 to 0.75 s before they create a match.
- **Three nodes.** The loss is not attributed. Runs side by side at a fixed rate showed none, and single trials of one build differ by 40%.
