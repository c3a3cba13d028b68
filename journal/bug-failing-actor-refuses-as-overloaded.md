# In a store outage, a failing durable actor briefly refuses as `OVERLOADED`

**Found by** an independent model-run test of the core.

## Symptom

3 of 737 and 1 of 220 failed requests of two outages had that reason instead of `UNAVAILABLE` with the store's error. The refusals were true.

## Cause

An actor that waits for its write before it fails holds its messages. Admission refuses behind a hold of 1 s, but the store is overdue only after 1.5 s.

## Fix

**None tried.**

## Test

`DurableBacklogTest.namesTheStoreWhileAFailingActorWaitsForIt` is an expected failure.

## Cost

None.
