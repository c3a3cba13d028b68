# A run reports two owners for a blocked node that has joined again

**Found by** the seed search, with seed 96000001395.

## Symptom

S1: node 2 starts `relay-6` at 36.8 s, while node 1 "had been running" it since 32.6 s.

## Cause

The report is false. A handler of 0.7 s on a node that is 59 times slower blocks node 1's data loop from 32.8 s to 43.5 s. The trace has no event of that loop in between, and its first act afterwards is to suspend all 51 actors. Meanwhile the control loop was evicted and admitted again. `Activation.isRunning` counts the new generation's lease for the old generation's actors.

## Fix

**None.** Requiring the generations to match would make the check of one owner weaker for a data loop that does use such a lease.

## Test

`open-failures/seed-96000001395.yaml` is an expected failure.

## Cost

None.
