# A drain withheld the outcome of a retry (partly fixed)

**Found by** an independent model-run test of the core, which checked its record of requests against the promises.

## Symptom

From 7.5 s into a drain, an actor repeated a refused request once, never got the second outcome, and moved in the middle of a transfer.

## Cause

To end polling loops, a drain took every call from the callback of a refusal for the next round of such a loop.

## Fix

A retry runs, if its timeout ends within the drain, up to three times in one chain of calls. One with a longer timeout gets its refusal. A longer chain still
counts as an endless loop, and loses its last outcome.

The first fix delivered 33 refusals in a row. An independent model-run test showed that 30 of 30 polling actors then exhausted their own retries and stopped.

No bound removes the rest. Up to any instant, an actor in a chain of n calls and one that polls for ever can have made the same calls and shown the same
state. The drain must end, so it moves the second at some call, and with it the first if n is larger. Only the actor knows the difference, and says it with `holdMigration`.

## Test

`DrainCallTest.runsTheRetriesOfRefusedCalls`. `runsTheRetriesOfALongChain` is an expected failure.

## Cost

A polling actor makes up to three more calls before it moves.
