# A drain refused the last effects of an actor that stopped itself

**Found by** an independent model-run test of the core, which checked its record of requests against the promises.

## Symptom

A job stopped 9.5 s into a drain. The effect of its `onStop` never ran, and the node exited with 0. 0.2.0 ran it, so this was a regression.

## Cause

The refusal of new calls, which lets a busy actor move, also applied to an actor that was ending and could not learn of it.

## Fix

It does not apply to `onStop`, and is withdrawn for the calls of the callback in which the actor stops or fails.

## Test

`DrainEffectTest.runsTheLastEffectsOfAnActorThatStopsWhileItsCallsAreRefused`.

## Cost

None.
