# `recordings collect` overwrote and omitted recordings (F78)

**Found by** an independent model-run test of the incident tools.

## Symptom

A second collection into one directory replaced the only copy of a replaced node's recording. A node whose wall clock had been stepped back returned
no file, and counted as collected.

## Cause

Segment numbers restart on an empty disk, and the transfer replaced files by name. A node compared each segment's recorded wall time with its present
one, and the collector ignored a file count of 0.

## Fix

`CollectedFiles` stages a transfer, and replaces a file only with a longer one that begins with the same bytes. A set with any other content goes to
`disk-N`, so a segment stays beside its index. A node also dates its segments by its monotonic clock, and returns those that either dating selects.
Segments before a backward step between two processes have no date, and are always returned. A node that returns no file is named as missing.

## Test

`CollectedFilesTest` and `SegmentSelectionTest`.

## Cost

A transfer needs temporary space for one more copy of a node's files. After a clock step, a collection may hold more than its period. The status is 3
if no node has a recording of the period.
