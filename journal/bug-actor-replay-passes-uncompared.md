# `replay --app` passed what it had not compared (F77)

**Found by** an independent model-run test of the incident tools.

## Symptom

A jar that changed the 3,000th field of a state passed. So did a replay whose exception lay in a gap, and one that showed a reply of a handler that
had hung.

## Cause

States were compared in their display form, with its limits. Actor segments had no position, so only an activation that ran again revealed a gap.
Outputs after a recording's last one were shown and not compared.

## Fix

`ValueComparison` walks whole values, also the fields outside `getStateView()`. A segment's header holds the length of all earlier frames, in a field
that was always 0, so a reader finds a gap from file sizes. Counting frames would have read every file. Each rotation writes a file, even without
records. A gap, an unrecorded output and an unreadable field make the replay inconclusive, with the reason. The node logs an overflow.

## Test

`ActorComparisonTest`.

## Cost

The format version is unchanged. `--actor` reads every actor segment's header. A gap makes the whole segment before it inconclusive, for each actor of
that process. A gap that lasts until the files are copied is only in the node's log.
