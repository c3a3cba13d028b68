# A drain in a store outage reported losses of actors without a state

**Found by** an independent model-run test of the operator's tools. It is a regression from 0.2.0.

## Symptom

With PostgreSQL down, a drain took 24 s and exited with 3, for actors that had never restored. `cluster restart` stopped there.

## Cause

The repeated restore counted as an awaited outcome, and a refused one as a lost last call.

## Fix

From 3 s into a drain, a durable actor that has not started moves without its load. A refused load is no loss.

## Test

`DurableBacklogTest.waitsForNoRestoreOfAnActorThatHasNotStarted`.

## Cost

None.
