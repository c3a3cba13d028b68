# A node that could not use the store took durable actors (F55)

**Found by** an independent model-run test of the operator's tools. A fourth node with a mistyped database user made 61 of 240 wallets unavailable.
`cluster restart` deployed a release with an unusable store to every node, with status 0.

**Cause.** A service's problem reached only the HTTP health check.

**Fix.** A node's status includes its services' problems, so commands wait for the store and name the problem. A process whose every
inspection of the store has failed delegates starts and rejects moves. It accepts those of a draining node, for which it may be the last target.

Keeping such a node out of the cluster was rejected: in an outage of the database, no restarted node could then serve as a gateway or vote.
Withholding its shards was built and removed: a rolling restart during an outage then never settled, which `DurableStopTest` showed.

**Still open.** A member that alone loses the store after it has used it keeps its actors. No fix was tried. It cannot tell that from an outage
of the database, in which moves would only add risk, so a fix needs members to exchange their stores' health. A drain, a `LOCAL` creation, a
start that another member delegates, or one before the first inspection has failed can also put an actor on a node that never reached the store.

**Tests.** `UnusableStoreTest`, with the first open case as an expected failure, and `StoreOnNodesTest`.

**Cost.** Nodes that start during an outage of the database delegate each start until it ends, and `cluster restart` stops then.
