# A successor's restore fenced the save of `onStop`

**Found by** an independent model-run test of the core, which checked its record of requests against the promises.

## Symptom

In a drain during a database stall of 1 s, 98 of 99 actors lost what their `onStop` saved. The node exited with 0.

## Cause

The name was released while the write still waited. A message started a successor, whose restore claimed the row first.

## Fix

An activation keeps its name until its last writes have ended, for at most 10 s. That holds for every stop and move. A write that is fenced after that
time is reported as lost.

The first fix had no timeout, and did not cover moved states. An independent model-run test found names unreachable for 34 s, and 21 of 29 moved actors' saves lost.

## Test

Three cases of `FinalWriteTest`.

## Cost

A successor starts one write later. If only the old host has lost the database, the name is unavailable for 10 s.
