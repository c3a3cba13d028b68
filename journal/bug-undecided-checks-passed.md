# Replays and simulation tests passed what they had not checked

**Found by** a model-run review of the fixes of F75 to F81.

| Symptom | Cause | Fix |
|---|---|---|
| `replay --output` printed PASS without a node's recording, or across a gap | A gap was only a warning, and the replay's verdict ignored an inconclusive check | Both make it inconclusive, and so does a missing data ring |
| An actor that ran without a lease in a killed process's last second passed | `HostChecker` skipped that second | It fails if a later lease is recorded, and is inconclusive otherwise |
| A cluster that did not recover by itself passed | A disk that a replay cannot see counted as lost | If that decides P5 or S2, the replay is inconclusive |
| A simulation test passed without a quorum | The test kit read only the violations | It fails, unless the test calls `allowOutage` or `runWithRandomFaults` |
| A failover was reported from a cut, although the host's names had failed before | The fix of F81 took membership as proof of service | It counts from the earlier impairment, as in 0.2.0, if one of its names was already failing at the cut |

**Tests.** `PartialRecordingTest`, `ReplayStrictnessTest`, `InconclusiveRunTest` and `OverloadCheckerTest.datesALossFromAnEarlierImpairmentDuringWhichTheHostDidNotAnswer`.
The cases of `PartialRecordingTest` that expected PASS for lost files or disks now expect INCONCLUSIVE.

**Cost.** Replays of wrapped rings exit with 4 until `--from` leaves out the missing time. So does a period that begins while a node is down, which looks like a missing
recording. A test that intends a long outage needs one more line.
