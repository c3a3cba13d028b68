# A drain in a store outage let requests time out

**Found by** an independent model-run test of the core.

## Symptom

With PostgreSQL down, 298 of 1,200 requests ended as `unknown` during a drain. Without the drain all were refused with the store's error. 0.2.0 has it too.

## Cause

Requests that an attempt to move had buffered went back into the mailbox without the check of the actor's refusal.

## Fix

Buffered and new requests pass the same check.

## Test

`DurableBacklogTest.refusesRequestsInADrainDuringAStoreOutage`.

## Cost

None.
