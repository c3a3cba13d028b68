# A derived scenario omitted the incident (F75)

**Found by** an independent model-run test of the incident tools.

## Symptom

If a node joined in a period's first minute, `--to-scenario` wrote no fault from before that, and the replay reported a false S2 violation. A recorded
`cluster recover` was never written.

## Cause

The latest first lease of the first 60 s counted as the cluster's formation, also for nodes that were already running.

## Fix

`Formation` exists only if the recording shows the cluster's start, and ends before the first fault. `recover` and a repeated `init` become faults. A
node that was down when the period began keeps the type of its recorded exit. The scenario names each assumption.

## Test

`PartialRecordingTest`: each of ten periods has exactly its faults, and the rerun of a wrong recovery has overlaps.

## Cost

The network faults of the formation are inferred twice. Network faults under 2 s and pauses of a starting JVM still count as part of a recorded
formation.
