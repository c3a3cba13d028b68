# A side of two kept a member that could not serve (F88)

**Found by** the seed search: `available-deaf-leader-of-two` failed S7 in 5 of 60 seeds. One of three nodes loses 90% of what is sent to it, and an eviction leaves it as the older of two members.
Traces of six failing seeds showed four causes. The test of the second showed a plainer bug: under `available`, a view of two never evicted a member whose data loop was stuck.

| Cause | Fix |
|---|---|
| A member's first report of an impairment counted as a serving contact, because the leader excluded it only at the next tally. Behind heavy loss, that restarted an eviction that was nearly due. This applied to both policies | The report of an overdue member is tallied at once |
| One serving member never outvoted one impaired member, since a bad path between them impairs both | It does once its own trials have passed after the report. It also campaigns if the impaired one leads |
| The older member is a quorum by itself. It evicted the healthy one, which obeyed, and then waited outside | The younger member ignores that decision, as if it were lost, and continues as a side. Not after its own pause or a fault of its loops or data port |
| A joiner had passed its entry test through the healthy member, and the deaf one admitted it afterwards | The test starts over when the side has lost half of the tested members |

| Build | Seeds from 83000000000 that fail |
|---|---|
| Before | 3 of 60 |
| The first two fixes, without the campaign | 2 of 60 |
| And the third | 1 of 200 |
| And the fourth | 1 of 400 |
| And the campaign | 1 of 300, the same seed. It stays in `open-failures` as 83000000217 |

The fourth fix [had changed nothing by itself](bug-unreachable-names.md#follow-up), and its gain here is within chance.

**A wrong first version.** Tallying every first report at once evicted each impaired member half a second sooner, before `cluster.stuck_timeout` had ended. `ReadinessTest` showed that.

**Tests.** `TwoMemberSideTest` has both sides: a stuck member is evicted, and a path that impairs both evicts neither. `EvictionTest.countsNoContactForTheFirstReportOfAnImpairment`, and
the schedule in `scenarios/regressions`.

**Cost.** After a one-way cut, both members of a pair serve as sides at once, where the younger used to wait 6 s. A leader runs two trials a second while it cannot evict an impaired member and has passed none.
