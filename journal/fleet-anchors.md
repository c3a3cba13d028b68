# The busy fleet with anchors

**Questions.** Simulated copies of `matches-faults` now fail over quickly, but the simulator has no scheduler, compiler or tunnel, and 32 cores carry a tenth of
that load. So only 40 machines of 8 cores can show:

1. Whether a machine, a fifth and a third fail over within 5, 7 and 10 s, with automatic and with explicit placement.
2. Whether `matches-faults` and `faults-under-load` pass with 1,200 processes.
3. What the same messages cost on 40 processes with `node.cores=8`.
4. Whether replicated matches keep every state through a lost zone when their copies cross a real network (`replicated-zones`, 30 machines and one for PostgreSQL).

## Every run

The machines had JDK 25 and an MTU of 1,500. Their hypervisors took 2 to 26% of the CPU time on average, and up to 71% for some seconds. The runs cost 282 core-hours.

| Seed | Build | Scenario | Verdict | Failovers in s: a machine, a fifth, a third, a machine | Healthy nodes evicted | Other results |
|---|---|---|---|---|---|---|
| 401 | 3ec544f9 | `matches-faults`, explicit | Fail: S2, S6, P5 | 8.0, 11.8, at most 14.2 | 21 | 0.04 regrouping moves for each new actor, and 0.85 for load |
| 402 | 3ec544f9 | `matches-faults` | Fail: S6, S7, P5 | 6.8, 11.8, 20.0 | 0 | 0.34 regrouping moves, and 0.84 for load |
| 406 | a64e82a9 | `matches-faults` | Fail: S2, S6, S7, S9, P5 | 8.3, 18.1, 17.9, 8.3 | 1 | With cheaper starts and the new request path. 85,218 CPU-seconds, against 85,322 |
| 404 | 3b4e9b19 | `faults-under-load` | Fail: S2, S7, P5 | 6.4, 9.8, 8.6, 6.9 | 2 | 85% answered |
| 403 | 3ec544f9 | `matches` on 40 processes, explicit, for 60 s | Inconclusive: 8% of the requests refused | | 0 | 48 million messages/s on 128 cores; 99.7% handled, none lost |
| 405 | a64e82a9 | `replicated-zones` on 30 processes | Inconclusive: one possible overlap within the clocks' error | A kill 0.6, a silent machine 4.4, a lost zone 4.3, a zone that is cut off 7.3 | 0 | 1,200 matches at 30 Hz. No trace has a `STATE_LOST` |

Release 0.3.0 took 8.4, 14.5 and 25.2 s in `matches-faults`, and made 1.76 moves for each new actor.

## Answers

1. **No.** The view comes after about 4 s. The survivors then start the lost actors for 4 to 6 s, on machines that had 2 to 35% of idle time before, and refuse
   requests meanwhile. The spread between runs is larger than the effect of any change.
2. **No.** All four runs failed. A machine that returns has no idle time for 70 s, while 30 JVMs compile. Its nodes are evicted 45 to 50 s after their start,
   when they have all their shards and load moves arrive. The same happens while the first actors are registered.
3. **About a third.** 40 processes carry twice the messages of `matches-faults` on 128 cores, where 1,200 take 195 in that scenario, faults included. The same load
   on 1,200 processes was not run, so this is no paired figure.
4. **Yes**, in one run. A check by machine compares no states between machines, so this shows only that no loss was reported.

Seeds 401 and 402 also reported S3, and 401 P2. Those came from the harness: it searched the witnesses of 30 simultaneous crashes 465 times, and so recorded the crashes up to 18 s late.
