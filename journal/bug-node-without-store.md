# A node that could not use the store took durable actors (F55)

**Found by** an independent model-run test of the operator's tools. A fourth node with a mistyped database user made 61 of 240 wallets unavailable.
`cluster restart` deployed a release with an unusable store to every node, with status 0.

**Cause.** A service's problem reached only the HTTP health check.

**Fix.** A node's status includes its services' problems, so commands wait for the store and name the problem. A process whose every
inspection of the store has failed delegates starts and rejects moves. It accepts those of a draining node, for which it may be the last target.

Keeping such a node out of the cluster was rejected: in an outage of the database, no restarted node could then serve as a gateway or vote.
Withholding its shards was built and removed: a rolling restart during an outage then never settled, which `DurableStopTest` showed.

A member that alone lost the store after it had used it still kept its actors, because it could not tell that from an outage of the database. After 2 s
without a success it now asks eight members at a time to probe their stores (`StoreIsolation`). Once they have done so for 5 s, it moves its actors to them.
That also corrects a drain or a `LOCAL` creation that puts an actor on a node without the store.

| Option | Result |
|---|---|
| Move without asking, and let targets without a store reject | Each rejection restarts the actor, which then cannot even answer reads in a common outage |
| Drain and exit | It ends a working gateway and voter, and the actors that need no store |
| Ask, and move only the store's actors | Chosen |

The first version forced the move of every actor that still refused requests after 12 s. An independent model-run test then cut one node off for 14 s:
ten debits moved and were saved, but their held credits became dead letters, and ten timers ended. Now an actor moves only if it loses neither.

**Still open.** The other actors stay unavailable until the node reaches the store or is drained. Their held outputs would have to move with the state.

**Tests.** `UnusableStoreTest`, with the open case as an expected failure, and `StoreOnNodesTest`.

**Cost.** Nodes that start during an outage of the database delegate each start until it ends, and `cluster restart` stops then. What an `onStop` sends in such a move becomes
a dead letter if it must wait for a write. There are two new message types, which a node of 0.2.0 counts as malformed and ignores.
