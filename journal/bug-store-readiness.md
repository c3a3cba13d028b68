# Three wrong reports of the store's readiness

**Found by** an independent model-run test of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Without the wake-up tables, a node was ready in 197 of 200 samples | Any other operation's success cleared the failure | Only a poll clears a poll's misconfiguration | `StoreFaultTest.staysUnreadyWhileOnlyPollsFail` |
| With two applications that each add the default store, a node served but was never ready | The replaced store waited for its first operation | A store that the node does not use reports no problem and no metrics | `StoreOnNodesTest.isReadyIfTwoApplicationsAddTheDefaultStore` |
| After a start with a full temporary directory, the SQLite store never opened | The driver's connections try to load its library once per process | The store calls the driver's loader, which tries again, before it opens a pool | `SqliteLibraryTest` |

**Limit.** A node without the wake-up tables is ready until its first poll, for up to a second.

**Cost.** A node asks its store for the id once more before it joins, which takes 2 s while PostgreSQL is down.
