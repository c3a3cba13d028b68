# Three false reports of the checkers

| Found by | Report | Cause | Fix | Test |
|---|---|---|---|---|
| The seed search (F64, 51319404961) | S10 for messages that had followed a redirect to a node which was then evicted | A message's path lacked its sender's routes, although the trace has them | `MessagePaths` follows the `route` events of that sender and name while the message is open | `OneWayCheckerTest.acceptsALossOnlyWhileItsSendersRouteLeadsToTheFailedNode` |
| The analysis of an open schedule (F88, 51320004179) | S9 for a failover of 12.4 s | Nobody called the name for 7 s, and the next call fell into another fault. Only the first 7 s had to be free of faults | There must be no other fault up to the first failure after the limit. The schedule passes 65 of 65 seeds, and 51320001941 still fails | `OverloadJudgeTest.rejectsASlowFailoverOnlyByAFailureBeforeTheNextFault` |
| An independent model-run test of the incident tools | S1 in a replay across the loss of all disks and `cluster init` | View 1 of the new cluster was compared with view 1 of the old one | If no running process has a view, a replay counts views anew, and is at best inconclusive. Runs are judged as before | `ReplayStrictnessTest.leavesAClusterThatIsFoundedAnewUndecided` |

**Cost.** The checkers decode the `route` events, and keep the latest for each sender of one-way messages and name.
