# Rebalancing terminated the watches of running actors (F39)

**Found by** an independent model-run test of the actor API. When a node joined, a lobby got `onTerminated` for 1,006 of its 3,000
matches, which all still ran.

**Cause.** A move looked only at the watches that the actor had started, and not at its watchers.

**Fix.** The host knows which watchers are actors, and a move that nobody asked for does not begin while there is one.

**Rejected.** A watch could follow the move. But a watch is documented as that of one activation, and its watcher would miss the
updates in between. Watches from outside the actors do not hold an actor: nearly all are the gateways', which would stop the
placement of every watched match. Those [move with the actor](bug-watch-across-move.md).

**Test.** `DrainStateTest.rebalancesNoActorThatAnotherActorWatches`, which fails without the fix.

**Cost.** Placement does not move an actor that another actor watches, whether for load or for `placeNear`.
