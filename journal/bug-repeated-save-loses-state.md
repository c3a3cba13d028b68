# A rollback moved only the second result of `saveState`

**Found by** an independent model-run test of the fix in [bug-hand-written-state-unchecked.md](bug-hand-written-state-unchecked.md), which caused it.

## Symptom

A `saveState` polled a queue into a compressed state. After a rollback, about 20 of 30 queues were empty.

## Cause

The old release repeated `saveState` to insert unknown components, and sent that result unchecked.

## Fix

It first repeats the call unchanged. Only if both results are equal does a third call insert the components; otherwise the first result moves.

A single call that inserts them was rejected on paper. It must guess whether a value is the only one of its type, has no fallback if the actor's format has no room, and differs in every replay.

## Test

`CompositeStateTest.movesTheFirstResultOfASaveThatConsumesTheState`.

## Cost

One more call. A wrapped state whose saves differ, as with a nonce, loses appended components in a rollback, as in 0.2.0 (an expected failure in that class).
