# What the searches of replicated actors found

Seeds are of `scenarios/search/replicated.yaml`, and those with an asterisk of `small.yaml`. The schedules are in `scenarios/regressions`.

| Seeds | Cause | Fix | Schedule |
|---|---|---|---|
| 39900000135, 276, 39000005765 (S11) | A move's target failed while the source still had the name, so the heir's claim was refused | The heir retries | `source-outlasts-failed-target` |
| 39000002757 (S6) | A state moved to a member that had no pair yet | The member waits for its first pair | `move-before-first-pair` |
| 39000013567 (S6), 38100007194 | The last backup drained while the store stalled, and its host had begun to need the store | A whole pair stays until the store has answered a write | `last-backup-drains-without-store` |
| 39000008807 (S9), 39000013280 (P5) | No view could sync a worse pair | [The view refuses it](bug-recovery-drops-copies.md) | `worse-pair-without-disks`, `refused-pair-keeps-holder` |
| 38000003340, 3643 (S7) | Each output of a delayed host waited for two more delayed datagrams | Its replicated actors move to a holder. 12 of 12 seeds failed, and now none | `replicated-delayed-host` |
| 38000004636 (P5) | A recovery's coordinator stopped during its seal | It finishes the seal | `coordinator-exits-at-its-seal` |
| 38000002506* (P5) | A recovery's coordinator did not learn of further missing members | It surveys the candidates | `recover-finds-more-missing` |
| 38000004376 (P5) | A member with an unwritable disk was chosen as a founder | It is not chosen. The seed now ends with the only host stopped on such a disk, which the README lists | |

## Not the product's

| Seeds | Cause |
|---|---|
| 38000003293, 3900, 4000, 38100007178, 7337, 7713, 39000002862 | The only host waits for a stalled store, which the checkers did not excuse |
| 39000008364, 8775 (S11) | A member that was a quorum returned with an empty disk, and an operator recovered. S11's checker now counts that as a greater failure |
| 38000004482, 4895 | A quorum's disks were rolled back or emptied, so the runs are inconclusive |

## Open

In 38000002447* (S3, with 3 to 50 nodes), a delayed request to the slow actor blocks a loop after its fault. For a while that actor spent no time after
the fault's end, which only lowered the load. The load is restored, and the seed is an [expected failure](open-failures/README.md).

## Checks that had become weaker

| Check | What it accepted | Now |
|---|---|---|
| `MoveChecker` | A replicated successor without state, if any node was impaired within 10 s | After the successor's start, only the hosts on the move's path count |
| `MatchSimulationTest` | Any rewind under random faults | A rewind follows failures of two nodes and takes back under 6 s, and the match passes the highest tick seen |
| `EventChecker` | A gap after 53 appends that were not refused, stored or not | The topic's pages must have shown 53 later entries when the gap is sent. The offsets at the run's end would also count later appends |

## Not traced

38000003311, 3451 (S6), 3709 (P4), 4702 and 4753 (S7) pass since 3403487e or a later build. 39000006357 (S7, a partial partition) failed once,
and none of 12 other seeds of its schedule did. Neither are 39000019123 (S7), 19380, 19466, 21173 and 21896 (P2), of which the first four have a
`cluster.max_pause` of 5 s, and 39000006079 and 19523 (P3).
