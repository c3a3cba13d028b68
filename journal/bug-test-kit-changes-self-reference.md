# `getSelf()` differed from `getRef` in repeated seeds

**Found by** an independent model-run test of the clients.

## Symptom

An actor's `getSelf()` was unequal to `KIND.getRef(name)` in the seeds that the test kit repeats, so a failing seed passed when it was rerun.

## Cause

Those runs register a decorated copy of the kind, and the equality of references included its factory.

## Fix

References are equal if their keys, which include the kind's id, and their pinned tokens are. `getSelf().kind()` is still the copy; compare kinds by name.

## Test

`DurableActorTest.givesAnActorAReferenceThatEqualsItsCallers`.

## Cost

None.
