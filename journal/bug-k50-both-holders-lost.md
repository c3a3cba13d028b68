# K50: one zone's failure stopped the matches of the other zone

**Found by** an independent, model-run test at the limits.

**How it showed.** Three hosts in one zone and two in another held 2,500 states of 250 KB. When the smaller zone was killed, every match failed for 28 s, and with 4,000 states for over 50 s.

**Cause.** A record needs an ack from the installed pair (rule 6), and a pair was replaced only once the next one had every state (rule 7). With both holders removed, no ack could come until then.

**Fix.** Rule 9: such a host at once asks for a pair of one removed holder and one new holder. The new one confirms each name as soon as it has that name.
A pair with a removed holder already means "doubtful" to heirs, to the survivors of a recovery and to release 0.4.0, so nobody takes the incomplete copies for complete ones, and no message has changed.
The existing steps follow: the new holder becomes the pair by itself once it has everything, and a second one is added.

| Option | Result |
|---|---|
| Confirm by the next pair before a view has it | This was the first guess, and it loses data silently. With two zones the new holders are in the host's zone, and no quorum has synced that worse level. If that zone fails and the other one returns, its stale copies pass the survivors' proof. `MUTATE_CONFIRM_BEFORE_VIEW` in `survivors.pml` shows it |
| Install the two new holders at once | Their pair would be whole, but incomplete: `MUTATE_INCOMPLETE_PAIR_IS_WHOLE` in `replication.pml` |
| The same with a flag in the view | Safe, but it needs wire version 7, so it would not help before `cluster upgrade` |
| Confirm in the store meanwhile | It writes every state twice, and makes a failover depend on the database |

**Tests.** `PairRepairTest.confirmsEachNameByItsOwnCopyAfterTheLossOfBothHolders` and `namesARemovedHeirUntilTheNewHolderHasEveryName`. Both models have the step.

On real processes, six nodes on four cores, the longest outage of a name was 10.0 s with 2,500 states. With 4,000 and tests beside it, it was 22 s, because small states
that were taken over waited behind the first copies of large ones. With short first copies ahead, and nothing beside it, it was 9.5 s. For that long, about a fifth of the calls were refused for unconfirmed changes; that wait has not been traced.

**Cost.** Two more pair changes for such a host. Its two new holders are filled one after the other, so the first is complete sooner, and the second no sooner.
