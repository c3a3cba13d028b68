# A link with a small MTU nearly stopped under jitter (F64, F89)

**Found by** the seed search. In 51319604610, one-way messages were "neither handled nor dropped" (S10). In 13110703378, large requests
ended as unknown during a drain (S6).

**Cause.** No message was lost: in a run of 400 s, only those of the last 75 s were reported. They waited behind links that carried
about two segments a second. On a path with an MTU of 1,280, a long datagram travels in [halves](path-mtu.md), and the receiver kept
only the latest half. With reordering, two halves rarely arrived in a row, so nearly all were discarded.

**Fix.** A link keeps up to 64 halves.

| Schedule | Failing seeds before | After |
|---|---|---|
| 51319604610 | 5 of 20 (three S10, two P4) | 0 of 20. All are inconclusive, as the 15 others were before |
| 13110703378 | 33 of 33 | 0 of 33. With its own seed, 12 requests still end as unknown, which the checkers accept |

**Tests.** `LinkRecoveryTest.reassemblesSplitDatagramsThatArriveOutOfOrder`, which fails without the fix, and both schedules.

**Cost.** Up to 45 KiB for a link that has lost halves.

## The other schedule of F64 is a false report

In [51319404961](seed-51319404961.yaml), the primary redirected a free name's messages to another node, which answered nothing and
was evicted. The actor started elsewhere meanwhile, but the senders' later messages followed their first ones to that node. So a node
on their way had failed, which S10 allows. The trace has no event for a route, and `OneWayChecker` cannot tell that node from a
bystander. The checker is unchanged, because any rule without the route would excuse real losses too. The schedule now passes 40 of 40
seeds, but only because its timing has changed. The checker [has since learned the routes](bug-false-checker-reports.md).
