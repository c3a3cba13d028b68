# `cluster restart` could not repair a rejected database login

**Found by** an independent model-run test of the operator's tools.

## Symptom

After the password changed, the command restarted 0 of 3 nodes, and every write kept failing. 0.2.0 restarted all, so this was a regression.

## Cause

The fix of F55 made a node with a store problem unready, and a restart waits until all peers are ready.

## Fix

A peer that is unready only for its services does not block a node that has such a problem too. Those nodes restart first, and a refusal names the problem.

## Test

`RestartCommandTest.restartsANodeWhoseServiceFailsLikeThatOfItsPeer`.

## Cost

None.
