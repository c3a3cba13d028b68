# A null element or a changed list destroyed a moved state (F24)

**Found by** an independent model-run test of the actor API.

## Symptom

Ten tables with an empty seat lost their state in a drain. Ten others failed when they added a player to the list that they had decoded.

## Cause

Collections refused null elements and were decoded as unmodifiable. Neither was documented, and neither showed before the first move.

## Fix

A collection that contains a null has a marker before its count and a presence byte before each element. All others keep their bytes. Decoded collections
are modifiable, also those that stand for a missing component.

## Test

`CodecsTest.keepsNullsInCollections`, `CodecsTest.decodesModifiableCollections` and
`MixedReleasesTest.keepsNullElementsBesideAppendedComponentsThroughARollback`. All fail on the parent commit. The original reproduction passes.

## Cost

One more pass over each encoded collection. A node of 0.2.0 refuses a collection with a null as malformed.
