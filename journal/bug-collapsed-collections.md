# A rollback deleted set elements and map entries (F20)

**Found by** an independent model-run test of the operator's tools.

## Symptom

Release 2 appended `level` to `Item`. After a rollback and a deploy, both with status 0, a set of three swords had one, and a map of three had one entry,
with another key's value.

## Cause

`SetFormat` and `MapFormat` merged elements that were equal without the unknown component.

## Fix

Decoding throws if distinct encodings give equal elements or keys, and names the component. Equal encodings still merge, because 0.2.0 has stored such
(see [unpaired surrogates](bug-unpaired-surrogates.md)), and those states must open.

That alone would lose the whole state in the last drain of a rollback. So an actor whose moved state its host cannot hold is replaced by `UndecodedActor`,
which refuses messages and hands on the same bytes and schema. The same now holds for an unknown enum constant or subtype and an integer that is too wide,
each of which lost the state before.

Refusing the old release at its join was rejected: it would forbid every such rollback, although most states have no colliding elements.

## Test

`CodecsTest.refusesElementsAndKeysThatDifferOnlyInUnknownComponents` and `MixedReleasesTest.keepsAStateThatARolledBackReleaseCannotDecode`. Both fail on
the parent commit.

## Cost

Such an actor is unavailable until it moves to a release that can hold its state. An old node refuses such a message as `MALFORMED`.

The rollback now stops at its first node with status 3, and names the component. So the original reproduction, which requires status 0, ends in its
setup. A copy that accepts this one refusal and completes the rollback with `--watch 0s` finds all 20 states unchanged.
