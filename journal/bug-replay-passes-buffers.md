# `replay --app` passed a state that differed inside a `ByteBuffer`

**Found by** an independent model-run test of F77's fix.

## Symptom

Changed code saved -19,980 gold instead of 200, and the replay printed PASS.

## Cause

The comparison took any JDK class's own `toString()` for its whole content. A buffer's has only its position and limits.

## Fix

Only listed types count as readable, so any other makes a state with different bytes inconclusive.

## Test

`ValueComparisonTest`, which fails on the parent commit. The original reproduction passes.

## Cost

More replays can be inconclusive.
