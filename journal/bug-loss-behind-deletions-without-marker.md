# A loss behind deletions passed on a standby without a marker

**Found by** an independent model-run test of the operator's tools.

## Symptom

A standby fell behind before the nodes' first saves. After 30 updates and 600 deletions it was promoted, and served the older states.

## Cause

A missing marker was always taken for an expired one, and the absent row of a deletion proves nothing. A stopped process's file had no marker at all.

## Fix

On another server with the same table, a marker of under 15 days must be there. The file of a stopped process names its marker.

## Test

`StoreRollbackTest.detectsALostSaveBehindDeletionsOnAStandbyWithoutAMarker` and `detectsSuchALossOfAStoppedWriter`.

## Cost

An operator who deletes the marker rows just before a failover gets a false report of a loss.
