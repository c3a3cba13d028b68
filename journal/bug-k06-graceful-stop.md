# K6: a graceful stop lost replicated states

**Found by** independent, model-run tests. The last two rows were admitted in [an earlier entry](bug-replicated-outage-gaps.md).

| How it showed | Cause | Fix | Test in `RetainedStateTest` |
|---|---|---|---|
| Actors that still ran at the timeout of a full stop were `STATE_LOST`: 38% of 1.2 million | Only an actor's own stop replaced its header *continue* | Once all holders of a pair must stop, the host *demotes* them with one message each. They then ask the store whatever a header says, which proves all of the host's states | `provesTheStatesOfActorsThatStillRunAtTheTimeoutOfAFullStop` |
| No file was written if a handler ran at the timeout | The states were read only after the loop's thread had ended | The loop is taken from the handler, as from a stuck one. The loop's own code, and an `execute` task, get 30 s | `ReplicatedStopTest.writesTheFinalStatesWhileAHandlerKeepsTheLoop` |
| A final state was ignored if its row was complete | A complete row names no token, so it always decided | The next process first repeats the activation's last write under the *old* token. The store rejects that after any later claim | `writesAFinalStateIntoACompleteRow` |
| The newest doubtful copy was dropped while saves failed | The phase `LOST` reported no state | `Replica.findRemnant` ([K3](bug-k03-second-recovery.md)) | `keepsADoubtfulCopyThroughAStopWhileSavesFail` |
| A host that had just returned wrote no file | A leased node left out the records that no activation had | A stop writes all that the node has | `keepsAReturnedStateThroughAStop` |
| `onStateLoss` got an older state, and the node with the file came too late | Only the host wrote each state | Holders write their copies too, so the newest state that is left has the confirmed changes | `offersTheHoldersCopiesIfAHostsFinalStatesAreMissing` |
| One damaged entry lost all later ones | The reader stopped there, and nothing read `final_states.unread` | It skips the entry, and reads that file too | Two in `DataDirectoryTest` |

## An exit between the drain's view and the demotion

An independent, model-run reader found that an exit 104.5 ms after the stop lost 3,952 of 6,000 states, and exits at 103 and 105 ms none.
Until its holders have answered the demotion, a host depends on the survivors' proof. That needed one view number in every `hint` and every `final_view`, and the drain's own view separates them:
a node may exit before it installs that view, its `hint` is written in the background, and its data loop installs views after its control loop.

**Fix.** A host survives if it remembers any view with the members of the last one, and no later view has weakened the separation of copies. The steps in `hint` show both, so no message or file changes.
`models/survivors.pml` lets each survivor judge by its own view; its mutant `IGNORE_MISSED_REMOVAL` shows that the members must be equal.

**Tests.** Three in `RetainedStateTest` begin with `provesTheStatesOfAFullStopWhose`, one for each lag. Two sweep the exit in steps of 200 µs; without the fix, 10 of their 24 cases fail.
`scenarios/regressions/stop-at-timeout-in-store-outage.yaml` failed for 4 of 33 seeds, and now for none of 150.

**Wrong guess.** A sweep that began with `runUntil` passed almost everywhere without the fix, because one of its steps skips most of the window.

[A missed view that adds or removes a member](bug-k08-missed-change-of-members.md), and [five further schedules](bug-survivors-counted-as-failed.md), were fixed later.

## Both fixes

**Rejected.** To match a complete row by a hash of its bytes: a later activation may persist the same bytes, and a file that is read again would then revert that (`leavesACompleteRowOfALaterActivationUnchanged`).
To stop confirming by copies after the demotion: a demoted heir still has every confirmed change, so that is unnecessary.

**What cannot be fixed.** If a host and both holders stay away until a loss has been accepted, or a later activation has read a complete row, the actor has continued. A state that arrives then is ignored.

**Models.** `models/ledger.pml` with `STOP`, and its mutants `STOP_WITHOUT_DEMOTION`, `ONE_DEMOTED_HOLDER` and `UNFENCED_LAST_WRITE`.

**Cost.** A stop that reaches its timeout writes up to three times as much, the proven states first. While all of a host's holders are stopping, its failover needs the database.
The demotion needs wire version 7. Entries of `final_states` have further fields, which release 0.4.0 ignores.
