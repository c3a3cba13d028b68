# A replay passed a period in which names had two owners throughout

**Found by** an independent model-run test of the operator's tools.

## Symptom

After `cluster recover` behind a partition, a replay of a period within the overlap printed "0 overlaps" and PASS, in 4 of 5 incidents. 0.2.0 has it too.

## Cause

Both activations enter the trace at its start. If the clocks put the higher token first, neither has a predecessor, and the checker took both for first starts, which it does not compare.

## Fix

A start that is superseded at once is compared with its successor.

## Test

`ClockStrictnessTest.rejectsTwoLastingOwnersWhoseStartsAreWithinTheClockError`.

## Cost

None.
