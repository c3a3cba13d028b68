# K14: `cluster lost --accept` bypassed the path of a loss

**Found by** independent, model-run tests, and by a model-run design review in the simulator.

**How it showed.** After the command, a topic's subscriber missed a confirmed event without a gap, and a repeated input was applied a second time.

**Cause.** The node completed the row with its bytes unchanged. So `onStateLoss`, in which a topic marks the gap, never ran, and the clients' sessions went on from an earlier sequence.

**Fix.** The decision's activation now restores with the verdict `ACCEPTED`, and passes through `DurableActivation.Restore.complete` like any other loss. It runs `onStateLoss`, keeps the newest state if that returns none,
and ends the sessions. It then hands the result to the node and stops. If the callback throws or the state cannot be read, the name stays lost, and the command says that it is unchanged.

**Rejected.** Running the actor at once would put all accepted actors on the one node that handles the command. A mark in the row, for the next start, would be a format that 0.4.0 ignores after a rollback.

**Tests.** `ReplicationTest.runsTheLossCallbackForAnOperatorsAcceptance`, `NumberedInputTest.repeatsNoInputAfterAnOperatorHasAcceptedALoss`, `TopicSimulationTest.showsALossThatAnOperatorHasAcceptedAsAGap`,
and the mutant `OPERATOR_KEEPS_ROW` of `models/ledger.pml`.

**Cost.** The command decodes and encodes each state. It has the fix only if the node that handles it runs this release.
