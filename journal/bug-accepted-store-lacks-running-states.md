# Durable actors went back long after `store accept`

**Found by** an independent model-run test.

**Symptom.** A dump was restored under a running cluster, and accepted. Running durable actors kept answering with states that the database lacked. 8 of 12 went back at two
drains with status 0, and the rest at a stop.

**Cause.** An actor that had saved counted as saved in every later epoch.

**Fix.** A node counts the changes of the epoch row's `acceptedNumber`. Each starts a round of `ClaimChecks`, in which a durable actor saves again before its next input, or else in the background.

| Rejected on paper | Why |
|---|---|
| Save again in every epoch, as replicated actors do | Each restart of the database would hold all outputs for a write of every state |
| Count the states as unsaved from the refusal on | The documented restore stops all nodes during the refusal, and their drains would fail |
| Save again after a takeover too | The write could replace what the other cluster has saved. The check of the claim remains for that |

**Limits.** A node learns of the acceptance at its next call to the store, and starts the round up to 1 s later, so an actor that moves or stops in those 2 s still goes back.
Actors that use `Checkpoints` directly decide themselves when to save.

**Test.** `StoreRollbackTest.savesTheStatesOfRunningActorsInAnAcceptedDatabase`.
