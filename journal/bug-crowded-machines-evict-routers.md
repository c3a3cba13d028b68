# Crowded machines evict their routers (F84, F90)

The evictions have since been [fixed](timer-backpressure.md), and the schedule is in `scenarios/regressions`.

**Found by** runs on 40 machines, and shown by `open-failures/crowded-machines.yaml`: 30 nodes share each core, and ticks and one-way messages alone are twice the capacity.

**Cause.** Each of the 11 evictions of the traced run followed the node's own report that its data loop had made no progress for 6 s. At least seven were routers, which receive three times as many
datagrams as other nodes. Each eviction made the next node a router, which fell behind 8 s later. Senders replace a router only by a member that answers as fast as the router once did, and none does.

| Attempt, one run each | Evictions | Requests answered | Match messages handled |
|---|---|---|---|
| None | 11 | 16,786 | 46% |
| Replace a router whose round trip exceeds 750 ms by a member that is twice as fast | 8 | 16,582 | 45% |
| No routers | 0 | 3,154 | 25% |

Neither was kept. Excusing the time of forwarding was rejected on paper: the router's own names would stay unreachable (S7). That the real runs had this cause is not established.

## `SeedRangeTest`

Of seeds 1 to 100, three fail each of its two tests. Five were traced, and no fix was attempted.

- **The split.** The quorum is exactly half of 200 members, of which some are always paused, so the count and each phase of a ballot wait for up to 2 s. If the leader pauses too, a rival starts again:
  the view came after 9.9, 12.3 and 13.2 s. Members that have accepted no longer vouch, so 4.7 s from the first accept to the decision ended the leases.
- **The restarts.** With a restart each second and a fifth of the members paused, a view rarely gets all reports before its next member is replaced.
