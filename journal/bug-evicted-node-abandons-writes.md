# An evicted node abandoned its last writes

**Found by** an independent model-run test of the core, which checked its record of requests against the promises.

## Symptom

All nodes were stopped during a database outage, and one was paused until it was evicted. It exited with 0, and 22 of 22 actors lost their `setState`.

## Cause

An evicted node without actors may exit at once. That rule did not know of the writes that outlive their actors.

## Fix

The node reports that it has no actors only once its effects have ended. A last effect that is withheld after an eviction fails the drain.

## Test

`FinalWriteTest.completesTheWriteAfterAnEviction`.

## Cost

Such a node exits later, at most at `node.drain_timeout`.
