# A move ended the watches from outside the actors, and a lagging gateway missed the last update

**Found by** an independent model-run test of the gateway. A match that ended within milliseconds of a move never sent its result to a
gateway that was slow to watch again. A rebalancing move also called `onTerminated` for a running actor.

**Cause.** A watch belonged to one activation. Whatever the successor published before the new watch arrived had no subscriber.

**Fix.** An unpinned watch from outside the actors moves with the state.

- The source puts a `WATCH` envelope with the id 0 before the buffered messages. It thus takes every way that they take: another target,
  a return after a failed start, or a local restart. The successor has the subscriber before its start callback runs.
- `TERMINATED` has a trailing flag that says so. The successor starts only after that message is acknowledged.
- The watcher's data loop then accepts the first update from any member as the attachment. It also sends a new request with the same watch id.
  That one attaches a quiet successor, and its failure ends the watch, so a lost state or a crash needs no further message or timer.
- The gateway still sends `detached` between the activations, so clients see what they saw before.

A 0.2.0 watcher ignores the flag, ends its watch, and answers the first update with `UNWATCH`. A 0.2.0 target subscribes after the start
callback, and its reply to the id 0 is ignored. A 0.2.0 source moves no watch. For that case, and for a successor that a waiting message starts, the gateway
still renews an ended watch at once.

**Rejected.** Letting any watch prevent rebalancing would stop the placement of every watched match, and would not help in a drain.
A renewal from the data loop alone can arrive after the offer if a datagram is lost, and misses what `onStart` publishes.

**Test.** `WatchAcrossMoveTest`. `endsNoWatchForARebalancingMove` used an actor that stops by itself after any move, so it could pass only if
nothing moved. It now uses one that keeps running, and also requires over 1,000 moves and an update from each actor afterwards.
`TopicTest` covers the gateway's immediate renewal and its second `onAttached`.

**Cost.** About 30 bytes per watch in an offer, and one byte in `TERMINATED`. `onAttached` can run more than once for a watch from outside the actors.
Clients get `detached` when the successor has started, and not when its predecessor stops.

**Left.** An actor's own watch ends in a drain, so it can miss the last update of a successor that ends at once.
