# A successor's restore fenced the save of `onStop`

**Found by** an independent model-run test of the core, which checked its record of requests against the promises.

## Symptom

In a drain during a database stall of 1 s, 98 of 99 actors lost what their `onStop` saved. The node exited with 0.

## Cause

The name was released while the write still waited. A message started a successor, whose restore claimed the row first.

## Fix

An activation that passes on no state keeps its name until its last writes have ended. That holds for every stop, not only in a drain.

## Test

`FinalWriteTest.startsNoSuccessorBeforeTheWrite`.

## Cost

A successor starts one write later. If only the old host has lost the database, the name is unavailable for up to 30 s.
