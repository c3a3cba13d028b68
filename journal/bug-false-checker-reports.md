# Three false reports of the checkers

| Found by | Report | Cause | Fix | Test |
|---|---|---|---|---|
| The seed search (F64, 51319404961) | S10 for messages that had followed a redirect to a node which was then evicted | A message's path lacked its sender's routes, although the trace has them | `MessagePaths` follows the `route` events of that sender and name while the message is open | `OneWayCheckerTest.acceptsALossOnlyWhileItsSendersRouteLeadsToTheFailedNode` |
| The analysis of an open schedule (F88, 51320004179) | S9 for a failover of 12.4 s | Nobody called the name for 7 s, and the next call fell into another fault. Only the first 7 s had to be free of faults | A failure after the limit does not count if the eviction was in time and a later fault has cut that call's own path. The schedule [still fails](bug-checkers-weaker-than-release.md#two-schedules) by a slow reply, whose path the trace lacks | `OverloadCheckerTest.acceptsALateFailureOnlyBehindALaterFaultOnItsOwnPath` |
| An independent model-run test of the incident tools | S1 in a replay across the loss of all disks and `cluster init` | View 1 of the new cluster was compared with view 1 of the old one | If no running process has a view, a replay counts views anew, and is at best inconclusive. Runs are judged as before | `ReplayStrictnessTest.leavesAClusterThatIsFoundedAnewUndecided` |

A fourth was found by the analysis of seed 74000003825. `AlarmChecker` reported eight reminders as 31 s late, but each had fired within 7.2 s, and was repeated by
a paused duplicate under `available`, whose write was fenced. The promise is "at least once". Under that policy, the lateness limit now skips a repetition by an activation
with a lower token than one that has fired it. The test is `scenarios/regressions/duplicate-repeats-reminder.yaml`.

**Cost.** The checkers decode the `route` events, and keep the latest for each sender of one-way messages and name.
