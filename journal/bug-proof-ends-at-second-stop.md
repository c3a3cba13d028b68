# A copy's proof ended at a second stop or recovery

**Found by** the fault search, as a violation of S11. It was a known issue.

**How it showed.** All nodes stop twice in one outage of the store. A host then crashes before it has written its rows, and its actors are refused as `STATE_LOST`, although their holders have every confirmed change.

**Cause.** The survivors' proof belonged to one generation. A stop or a recovery made each copy that had not reached its row doubtful.

**Fix.** The proof continues. It keeps the view in which the copies were made, and the hosts of that view that still have their memory. Each further recovery removes those that it does not list.
The failures of all recoveries together must be a single failure in that view. A stop writes the proof into `final_view` (`PendingProof`), and each state names its proof.

**Wrong guess.** [The earlier entry](bug-copy-dropped-for-unwritten-final-state.md) said that this needs the ack levels of both generations. It needs only the first:
after a recovery, an activation confirms nothing before the row tells of it, so later pairs never hold a newer record that the row hides.

**Model.** `models/survivors.pml` with `FENCE`. Its mutant `FORGET_EARLIER_FAILURES` judges each recovery alone.

**Tests.** `scenarios/regressions/crash-after-second-stop.yaml`, which was the expected failure. In `SurvivorProofTest`, `continuesIfAHostCrashesAfterSeveralStopsInOneOutage` and `continuesAfterASecondRecoveryInOneOutage`;
`reportsALossIfAHostAndItsCurrentHolderFailInSuccessiveStops` guards the other direction. `DataDirectoryTest.keepsTheProofOfAnEarlierRecoveryWithTheView` covers the file.

**Cost.** `final_view` has one more view for each recovery from which the node still has copies. It needs wire version 7.
