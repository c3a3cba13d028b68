# K6, K8: five schedules reported intact states as lost

**Found by** the fault search, as violations of S11. The schedules are now in `scenarios/regressions/`.

| Schedule | Cause | Fix |
|---|---|---|
| `crash-after-stop-with-timeout` | A host crashed in the recovery's fence of 4 s, before any row was written. Any eviction ended the survivors' proof, and the copies that the host's had outranked had already given theirs up | An evicted survivor counts as failed, and the proof holds while all failed hosts are a single failure. A copy keeps its proof beside a newer one of its activation |
| `full-stop-behind-delays` | Nodes without states had given up their pairs, so they wrote no `final_view`, and counted as failed | They write it if any member has a pair |
| The same, for seed 8200050183 (`full-stop-after-move`) | A node with a record that says *discard* wrote no view, because the file could not hold that record. One survivor did not join within 10 s, which ended the proof | `final_view` has those records. The late survivor counts as failed |
| `full-stop-beside-crash` | Heirs exited during their exchange. Each copy was provable together with the other heir's, but the file did not name that heir, so both were doubtful | A remnant has the other heir's slot |
| `empty-node-stops-beside-machine-crash`, `stops-with-full-holders` | The simulator wrote the final files only in a stop with a `timeout`. A real node writes them in each stop | The simulator does so too. The product is unchanged |

`full-stop-beside-crash` had stopped failing before its fix, because other changes had shifted its timing. So `SurvivorProofTest` forces that case.

## Why a copy may keep its proof

`models/survivors.pml` checks every set of survivors, so it covers the smaller set that a later failure leaves. It has no steps after the recovery; this part is an argument.
Each start after a recovery claims the row first. So a newer copy has reached the row, or still has its higher reservation, or has failed with its holder, which the proof then counts.
Only a *discard* record leaves no trace in the row. It therefore reserves above all copies of its activation, a denial names the highest reservation, and that denial ends the copy's proof.

Survivors used to reserve one token above all other copies, and went down to them when their proof ended. They judge by their own views and deadlines, so an older copy with a proof could then pass a newer one without.
That was found by reading, and not reproduced. All copies now compete by rank alone, as in the model.

**Wrong guess.** The earlier entry said that a fix must store the proof with the states. The proof only had to survive the failure.

**Rejected.** To skip the fence when every member has survived would shorten the window, but an outage of the store opens it again.

**Tests.** `SurvivorProofTest`: without the fixes, the crash after the restart and the exit during the exchange fail. Its two tests of reported losses guard the other direction. `DataDirectoryTest.keepsARecordWithoutAStateOnlyWithTheView`.

**Cost.** The new rules need wire version 7. After a restart, a name with a *discard* record waits for up to 10 s, as it does after any recovery. Entries of `final_states` have one more byte, which 0.4.0 ignores.

**Later.** [A host that has missed a change of members](bug-k08-missed-change-of-members.md) no longer counts as failed, and the model has the steps after the recovery.
