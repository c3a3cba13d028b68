# Three failures with an application's own store

**Found by** an independent model-run test of the connectors, with a store on files. The JDBC store has none of them.

| Symptom | Cause | Fix |
|---|---|---|
| Another database for 3 s made every node drain and exit, and 30 of 30 plain actors lost their state. This came with the fix of F8 | `StoreIdCheck` took each other id for this node's misconfiguration | Once the store has shown the cluster's id, another one only fails the operation and the readiness. A periodic check notices the return |
| Confirmed reminders never fired, and nothing was logged | The default `takeWakeUps` throws, and the poller drops each failure | With such a store, `setReminder` throws, and so does the start of a kind that restarts after a host's loss |
| A node whose store never answered was ready, so a deploy with a wrong location took down all durable actors | Only the JDBC store reported its health | `OwnStoreMonitor` withholds readiness until the first inspection succeeds, and logs failures |

Refusing a store without wake-ups at the node's start was rejected, because durable actors without reminders work with it.

**Tests.** `OwnStoreOnNodeTest`.

**Cost.** A reminder on such a store now fails, even for an actor that never passivates. A store that implements neither `getStoreId` nor
`getHighestToken` passes the inspection without being asked, so only its failures are logged.
