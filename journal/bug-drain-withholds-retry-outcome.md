# A drain withheld the outcome of a retry

**Found by** an independent model-run test of the core, which checked its record of requests against the promises.

## Symptom

From 7.5 s into a drain, an actor repeated a refused request once, never got the second outcome, and moved in the middle of a transfer.

## Cause

To end polling loops, a drain took every call from the callback of a refusal for the next round of such a loop.

## Fix

Each first refusal may lead to 32 more, which are all delivered. Only a longer chain counts as an endless loop, and its last refusal is not delivered.

## Test

`DrainCallTest.deliversTheRefusalOfEachRetry`.

## Cost

A polling actor runs 32 more callbacks before it moves.
