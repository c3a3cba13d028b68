# A crash was known only after up to 47 s (F86)

**Found by** the seed search, in four schedules with delayed or slow peers and no quorum.

**Symptom.** A responsive member marked a crashed one dead after over 15 s, or not before the run ended (P2).

**Cause.** Without a quorum no view reports a crash, and both other sources depend on the peers' speed. Late acks raise the local health score.

- A high score stops accusations. In a traced run of `crash-behind-long-delays`, no accusation changed the observer's entry, and its own probe timed out 31 s after the crash.
- A high score cuts the budget to eight probes a second. In a traced run of `crash-beside-slow-peers-in-a-split`, the observer suspected the crashed members
  after 5 to 6 s, and gave only about nine verdicts a second on the 140 members behind the split, among which their probes waited.

**Fix.** A member that has lost its quorum and its lease sweeps all members at the rate of `SweepPacer`, outside the budget: once in 4 s, then every
6 s. An ack of a ping from before the visit starts another probe, since it may predate the crash. The bound no longer depends on any other node.

| Seeds 73000000000 to 73000000039 | Failed before | Failed after |
|---|---|---|
| `crash-behind-long-delays` | 19 | 0 |
| `crash-beside-slow-peers-in-a-split` | 29 | 0 |

The starved nodes of the second schedule, which the checker does not judge, still take over 21 s. Of the three schedules with 1,000 nodes, only
`seed-51318900007` was rerun, once and after the fix; it passes.

**Failed attempts.** The first version gave these probes the usual quick and indirect retries unless the health was poor. At a round trip of 400 ms, each
of 150 nodes then sent 568 datagrams a second, against 46 on a fast network. The second left out the quick retries. A lost first ping and a pause
that began before the next then caused false suspicions, and 17 false deaths in a minute of 200 nodes. Now the probe does not age for 1.1 s after its first
ping, and then runs the whole usual timeline. Eight such minutes had no suspicion.

**Tests.** Both schedules are in `scenarios/regressions`. `DetectionTest.marksCrashDeadWithin15SecondsBesideLatePeersWithoutAQuorum`, and two tests
in `AccuracyTest` for false deaths and traffic.

**Cost.** Members with a lease send nothing more. One without a quorum, whose actors are suspended, sends a ping and an ack per live member in 6 s.
Each of 150 such nodes sends 53 datagrams a second on a fast network, 105 at a round trip of 400 ms, and 335 at the worst measured one, 2.4 s.

**Not covered by the bound.** A member that keeps its lease although no view is decided still relies on the leader's reports and on gossip.

## An observer that pauses

**Found by** the seed search (70000002786, and later 80000000892). An observer without a quorum paused for 1.7 s of every 2.4 s, and needed 20.6 s. The bound counted its running time, because a
probe must not age while its acks may overflow a paused process's buffer.

**Fix.** If the datagrams of a pause fill under half of Linux's default socket buffer, and fewer than 64 are from members, none was lost. The sweep then makes up the missed visits, and `PingRecord` counts pings and elapsed
time in place of ticks. The worst of 60 seeds now takes 11.3 s.

**Failed attempts.** Two versions counted every pause. With all nodes pausing and a round trip of 1 s, their extra pings overflowed buffers of 256 datagrams, and 150 nodes gave up to 26,650 false verdicts
in 90 s. A limit of 64 datagrams left the schedule at 19.3 s, because the restarted nodes send 100 requests in a pause. A limit in bytes alone still gave up to 4,070 false verdicts. The final version gives none in 72 combinations of size, delay and pauses.

**Tests.** Both schedules in `scenarios/regressions`, `DetectionTest.marksCrashDeadWithin11SecondsAtAPausingObserverWithoutAQuorum`, and
`AccuracyTest.repeatedPausesOfAllNodesCauseNoDeathWithoutAQuorum` for false verdicts.

**Cost.** Up to eight more pings for each such probe.

**Open.** An observer that runs for only about 100 ms between its pauses, or that receives more in each, as beside a hundred live members, still needs over 15 s. `DetectionTest` has an expected failure.
