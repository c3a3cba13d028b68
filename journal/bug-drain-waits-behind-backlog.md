# A drain lost an actor that had a long backlog

**Found by** an independent model-run test of the core.

## Symptom

An actor with a 10 ms handler got 4,000 one-way messages, and its node was drained. After 30 s the node exited with 3. The state was lost, and 1,670 messages had no fate.

## Cause

The request to stop, and its timeout, waited at the end of the mailbox. No attempt ended, so none of the drain's stages began.

## Fix

Six to seven seconds before `node.drain_timeout`, the waiting messages go back into the move's buffer, and the attempt becomes the forced one. They move with the actor. The drain fails if that has no state to move.

The first fix did this after 15 s. An independent model-run test showed that it cut off backlogs of 15 to 30 s that had been handled before, with status 0 where the actor had no successor. A second one showed that a stop of the cluster, which moves nothing, left 6 s of the timeout unused; it now leaves about 2 s. It also showed that a busy actor whose backlog ended just before the bypass began its 15 s too late; that now gets the last attempt in time.

Putting every timeout first in the mailbox was rejected unrun: an actor that makes a call for each message would never be idle, and one that cannot move would lose a short backlog that it now handles.

## Test

`DurableBacklogTest.movesWithABacklogThatOutlastsTheDrain` and `reportsOnlyABacklogThatAStopOfTheClusterCutsOff`, and `movesABusyActorWhoseBacklogHasTakenMostOfTheTimeout`.

## Cost

A backlog that would have ended in the last 7 s of the timeout now moves. If the actor has no state to move, it fails the drain.
