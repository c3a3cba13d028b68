# A failed reminder gave a new record the components of a removed one

**Found by** an independent model-run test of the fix in [bug-components-by-location.md](bug-components-by-location.md), which caused it.

## Symptom

An old release removed an item, added another in the next write, and a reminder threw. The new release then read the first item's enchantment on the second, in 10 of 10 actors.

## Cause

`DurableState.revertTo` got no tracker for a state without any unknown component left. Writes then fell back to the components of the restore, from which
removed records were no longer pruned. A move that falls back to them had the same fault.

## Fix

An empty set of components gets a tracker too, and each write prunes the components of the restore.

## Test

`revertsToAStateWhoseComponentsWereAllRemoved` and `givesAMoveNoComponentsOfARemovedRecord` in `StateRewriterTest`.
