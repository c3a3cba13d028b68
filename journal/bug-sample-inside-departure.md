# The checker reported P5 between a node's departure and its end

**Found by** a seed of `ReplicationPropertyTest`, after an unrelated change of timing.

**How it showed.** A node left a cluster that had been settled for 42 s. The leader installed the view without it at 42.6496 s, the checker took a sample at 42.65 s, and the process stopped at 42.6502 s.

**Cause.** A departure counts as a fault only from the end of its process, which must follow that view. In a settled simulation, a single sample without agreement is a violation.

**Fix.** If the latest view has removed a process that is leaving, the disagreement must last for a second sample, 50 ms later.

**Test.** `ConvergenceCheckerTest.allowsALeavingNodeOneSampleBetweenItsRemovalAndItsEnd`, which also rejects a later end, and the removal of a node that is not leaving.
