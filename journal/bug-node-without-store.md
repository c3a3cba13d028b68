# A node that could not use the store took durable actors (F55)

**Found by** an independent model-run test of the operator's tools. A fourth node with a mistyped database user made 61 of 240 wallets unavailable.
`cluster restart` deployed a release with an unusable store to every node, with status 0.

**Cause.** A service's problem reached only the HTTP health check.

**Fix.** A node's status includes its services' problems, so commands wait for the store and name the problem. A process whose every
inspection of the store has failed delegates starts and rejects moves. It accepts those of a draining node, for which it may be the last target.

Keeping such a node out of the cluster was rejected: in an outage of the database, no restarted node could then serve as a gateway or vote.
Withholding its shards was built and removed: a rolling restart during an outage then never settled, which `DurableStopTest` showed.

**Fixed later, by [forwarding its calls](comparing-members.md).** A member that alone loses the store after it has used it keeps its actors. It cannot tell that from an outage
of the database, in which moves would only add risk, so a fix needs members to exchange their stores' health. A drain, a `LOCAL` creation, a
start that another member delegates, or one before the first inspection has failed can also put an actor on a node that never reached the store.

That exchange was built and removed (d7285a1c, dc6a2578). A node without answers asked other members to probe their stores, and moved its actors once
they had done so for 5 s. With a frozen proxy in front of one of three processes, its names answered after 12.3 s. Independent model-run tests then
found it worse than the outage:

| Find | What a fix needs |
|---|---|
| Forced moves saved ten debits, dropped their held credits, and ended ten timers | Held outputs that move with the state. Without them, such actors must stay |
| While a synchronous standby was down, an idle member's empty probe succeeded. 30 of 30 readable actors were moved, and became unavailable | A probe that commits a real write |
| Busy `Checkpoints` actors never became idle enough to move | A way to abandon their saves |
| It ignored `placement.enabled: false` | That check |

**Tests.** `UnusableStoreTest`, with the first open case as an expected failure, and `StoreOnNodesTest`.

**Cost.** Nodes that start during an outage of the database delegate each start until it ends, and `cluster restart` stops then.
