# K6, K8: a host that had missed a change of members counted as failed

**Found by** the fault search, in 1 of 151 seeds of `stops-with-full-holders`. It was a known issue.

**How it showed.** All nodes stop, or the quorum is lost, just after a view has added or removed a member. Two hosts have missed that view, or one beside a crash. Intact states were refused as `STATE_LOST`.

**Cause.** The seal listed only the hosts that remembered the last members, because it named survivors by address. To a host with an older view, a restarted process would have passed for its predecessor.

**Fix.** Under wire version 7, the seal lists every host that has its memory, with the number of its stored view. It also has the coordinator's last steps (`SurvivorSeal`).

- Each survivor follows the steps that it has missed, up to the first removal of a host, and judges by that view. Later views count as unknown ones, which the proof has always allowed.
- A member of that view has survived if it had stored its admission, and no later step admits its address again.
- A host whose view precedes a weaker separation proves nothing, but still counts as a survivor. So it must offer all that it has, and it reports no loss before the others have joined.

## Three wrong proofs

`models/survivors.pml` now has a view for each survivor's proof, restarts, discard records and a crash during the fence. With them it showed three ways in which an older copy passed as proven.
All were possible before this fix, which would have made them likelier. None was seen in a run.

| Older copy passed because | Fix | Mutant | Test in `SurvivorProofTest` |
|---|---|---|---|
| A survivor without a proof dropped its newer copy for the host's proven state, or its discard record at once | A listed host keeps both | `DROP_UNPROVEN_COPY`, `DISCARD_NEEDS_PROOF` | `keepsANewerCopyWithoutAProof…`, `reportsALossIfTheHolderOfADiscardRecordHasNoProof` |
| A source forgot its discard record after one holder's ack | It offers the record until all holders have it | `SOURCE_DROPS_DISCARD` | `keepsTheDiscardRecordsOfASource…` |
| A lagging holder had missed the view that took it out of the pair | The pair of the judged view decides | `IGNORE_MISSED_PAIR_CHANGE` | `reportsALossIfOnlyAFormerHolderHasACopy` |

The last two, and the discard record in the first, also need a lost successor and a row that has not been written since the move. A discard record's 10 s now count only while the store answers, since a final state claims no name before.

**The model** holds with three members and four views (16,985,479 states; 18,666,167 with a restart), four members and three views (11,141,588), and after a move (25,063,279).
On three machines, the move did not finish in 100 s. Two of its early violations were its own: it has one record for each node, so a successor's copy replaced the source's discard record.

**Tests.** `SurvivorProofTest.continuesIfTwoHostsHaveMissedAnAdmission`, which was the expected failure, and two more with `Missed` in their names.
`reportsALossIfALaggingHolderHasMissedTheRestartOfItsHost` guards the other direction.

**Cost.** One more message type, of up to 768 bytes more. A final state has two more fields, which release 0.4.0 ignores. A name without a proof waits for up to 10 s for the listed hosts.

**What still errs towards a loss.** A weakening view that a quorum has synced and no node has stored; a host that has missed a removal and then an admission, if only it has the newest copy; and wire version 6.

**Not excluded, by reading.** With five hosts or more, a former holder's copy can still pass after a lost move if no survivor has stored the change of its pair.
So can one that waits in its queue for longer than a discard record lasts. Both need an earlier loss of the successor with its holders, and a row that was never written since the move.
