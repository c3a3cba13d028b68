# K59: a replay reported violations that had not happened

**Found by** an independent, model-run test. A replay ended with status 1 and an S2 or P5 violation after a plain `kill -9`, a blocked data port, or a freeze under `cluster.max_pause: 300ms`.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A kill | The time at which a stalled peer read a datagram counted as a sign of life, so the crash followed the eviction | The first exit notice bounds the end of the process, and of its further cores | `DerivedScenarioTest.datesAKillBeforeItsEviction...` |
| A blocked data port | Only control datagrams were evidence | `DataLoopSurvey` reads the data loop's reports. Failed probes beside a renewed lease, followed by the eviction, become a `blocked_port` fault | `explainsAnEvictionByABlockedDataPort` |
| A short `max_pause` | A real process might pause 250 ms longer, which exceeded the eviction timeout's margin of 160 ms | The allowance is an eighth of the setting, so it is unchanged at the default | `FalseDeathCheckerTest` |

An eviction after 3 s without a progress report may be right or wrong, and the recording cannot tell. It counts as a gap, so the replay is inconclusive.
Calling it a blocked port would have passed the eviction of a starved node (K47). A model-run review found the same flaw in the blocked port itself, for which the evicted node is the only witness (K56).
So that period is a gap too, and the fault serves only the derived scenario. It lasts until the readmission, which made 18 s of a block of 8 s.

**Cost.** None at run time. Another build's reports of its data paths may not decode, and then show no blocked port.
