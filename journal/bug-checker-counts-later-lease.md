# A run reports two owners for a blocked node that has joined again

**Found by** the seed search, with seed 96000001395.

## Symptom

S1: node 2 starts `relay-6` at 36.8 s, while node 1 "had been running" it since 32.6 s.

## Cause

The report is false. A handler of 0.7 s on a node that is 59 times slower blocks node 1's data loop from 32.8 s to 43.5 s. The trace has no event of that loop in between, and its first act afterwards is to suspend all 51 actors. Meanwhile the control loop was evicted and admitted again. `Activation.isRunning` counts the new generation's lease for the old generation's actors.

## Fix

The data loop reports each generation that it adopts (`generation`). A later generation's lease counts for an activation only from then on.
Requiring the activation's own generation to match, the first idea, would have missed a data loop that keeps its actors running under such a lease.
An older trace lacks the event, and is inconclusive there.

## Test

`scenarios/regressions/seed-96000001395.yaml`, and `OwnershipCheckerTest.countsALaterLeaseOnlyForTheTurnsOfItsGeneration`, in which the loop that adopts the generation still fails.

## Cost

Two events for each admission.
