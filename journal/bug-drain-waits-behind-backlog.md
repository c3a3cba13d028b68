# A drain lost an actor that had a long backlog

**Found by** an independent model-run test of the core.

## Symptom

An actor with a 10 ms handler got 4,000 one-way messages, and its node was drained. After 30 s the node exited with 3. The state was lost, and 1,670 messages had no fate.

## Cause

The request to stop, and its timeout, waited at the end of the mailbox. No attempt ended, so none of the drain's stages began.

## Fix

At the drain's last stage, 15 s, the waiting messages go back into the move's buffer, and the attempt becomes the forced one. They move with the actor. An attempt's wait behind a backlog counts towards the 15 s.

Putting every timeout first in the mailbox was rejected unrun: an actor that makes a call for each message would never be idle, and one that cannot move would lose a short backlog that it now handles.

## Test

`DurableBacklogTest.movesWithABacklogThatOutlastsTheDrain`.

## Cost

A backlog of 15 to 30 s was worked off before. If the actor has no successor, as in a stop of the whole cluster, its rest now becomes dead letters.
