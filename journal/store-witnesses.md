# Witnesses of a database's writes

**Problem.** [The store epoch](store-epoch.md) left five ways to an older state. The first three were regressions, whose tests had been deleted.

| Trigger | 0.3.0 | The epoch alone |
|---|---|---|
| Before `cluster upgrade`, a restarted node reaches a former primary whose successor is in its URL | Refused | Served |
| A `JdbcCheckpointStore` outside a node reaches a server that lacks its saves | Refused | Served |
| Before `cluster upgrade`, one node misses its saves, and another has made none | Both refused, by the mark | The second served |
| A disk snapshot or an SQLite file is restored in place while no node that saved runs | Served | Served |
| The synchronous standby's own standby is promoted, and the node that saved has crashed | Served | Served |

## What no system can do

**Tell a restore from a restart without a witness.** In one run the server loses power at time t, and node A loses its disk. In the other a snapshot
is taken at t, A confirms a save and loses its disk, and the snapshot is restored. The database's bytes are equal. If no other node has written since t,
so are their inputs. Only a record outside the database, made after t, separates the runs, so the guarantees assume one. Without any recent record the default refuses.

**Fence a founding on another server.** A hidden majority that reaches only a former primary has the inputs of a healthy cluster, which must serve.
Under `available` each side must serve by the policy's definition, and the claims order their saves. Before `cluster upgrade`, a hidden member may run
0.3.0, and its view has no founding to compare. So `cluster recover` refuses until the operator [declares those members dead](confirmed-recovery.md).

**Detect a rollback of an application's own store.** `CheckpointStore` makes each name's save atomic, and relates no two names. In one run a node saves state 1 of a name and crashes.
In the other it also confirms state 2, crashes, and the store sets that one name back. Every call of the interface then has the same result in both runs, so no counter, marker or
epoch under another name separates them, and a survivor must serve in the first. Only a second durable record of each save would, which is another store. The guarantees therefore take
a returned save as durable, which is the interface's contract, and check only the epoch. The JDBC store can do more because one transaction covers the counter and the saves.

**Tell two standbys with one name apart.** The primary lists the standbys that are connected to it, and `StandbySetting` trusts no name that an asynchronous one shares. A standby's own standby
is not listed. In one run the synchronous standby `a` is promoted, and node A has crashed after its last save at time t. In the other A has confirmed one more save, and a copy of `a` that followed it until t, with
the same `application_name` and behind the same address, is promoted. The servers' bytes and settings are equal, and so is what the surviving nodes know. The name is the operator's statement that they are one server, as it is for
PostgreSQL's own commits. Without a readable name, the default refuses until every recent writer has vouched.

## Options

| Question | Option | Result |
|---|---|---|
| Where a node's counters survive | Synced before each confirmation | Rejected on paper: a second disk wait in each save |
| | A file at a graceful stop, as in 0.3.0 | Misses every crash |
| | **One unsynced write for each batch, and a sync each second** | Chosen. Exact after a crash of the process; a power loss forgets a second |
| The node that saved is down | Compare the log's position | A restored server passes it again by other work |
| | **Each idle node raises a counter once a second** | Chosen for PostgreSQL: one small commit per node and second. On SQLite it would hold the lock that a frozen process keeps |
| Who vouches for a restarted server | Every recent writer | Exact, but a machine that fails with a node and the database would stop all saves until an operator acts |
| | One writer of the last 10 s | A snapshot from after that node's last write is missed until a later writer returns |
| | **One that has seen the server end, and otherwise every recent writer** | Chosen in [K17](bug-k17-restored-snapshot-accepted.md) |
| Who vouches for a promoted standby | Nobody, if every connected standby was required | The rule before. A cascading standby meets it too, and Debian gives both the same `cluster_name` |
| | Require a readable `application_name` | Every default set-up would need an operator |
| | **One writer with that name, and otherwise every recent writer** | Chosen. The counters hold the server's time, so the rows themselves list the recent writers |
| A former primary before `cluster upgrade` | **The file also holds the epoch, and the URL's other hosts are asked** | Both are needed: a new data directory has no file, and a URL may name one host |

A batch also compares its counter's old value, so rows that are restored into a running server are noticed within a second or two.

**Cost.** A restarted server whose nodes all have new data directories needs `kinetra store accept`. So does a failover that also loses a node, unless the
standby's name is readable. A silent host in a URL's list delays a node's first operation by up to 2 s, as in 0.3.0.

**Not detected in general:** an `UPDATE` that sets one actor's row back and leaves the counters. It is seen only if it is among a running process's last 1,024 saves and
the server then restarts. It is a write by the operator, like a purge. The guarantees assume that only Kinetra writes single rows. That is a choice, not a proof: a digest of the rows' sequences in the counters
would show it, at the price of refusing every purge. A node's memory is such a record only
for its latest saves, and only until it ends, so it gives no promise. Rows that go back with their counters are refused (`StandaloneStoreTest`).

## A table in a refused database

`StoreIdentityTest` once found tables in an empty database that a node had refused. A stopping node cleared the expected id, and a probe or effect that
was still under way then created a store. The id now keeps forbidding that after the stop (`createsNoTableInAnOperationThatOutlastsItsNode`).

**Tests.** `StoreRollbackTest`, `StoreBackupTest`, and `StandaloneStoreTest`, which has the deleted tests of 0.3.0.

## A fenced cluster kept answering

An independent model-run test founded a second cluster on a live store with `--accept-store`. The first was refused and not ready, but its running actors
answered 150 of 150 reads with replaced states, because a read makes no call to the store. A node that finds its store taken over now starts the claim
checks of a merge, which hold each durable actor's messages until the store answers. Stopping the actors would lose their unsaved changes if the operator
hands the store back. The window is one renewal and one step of those checks, about 2 s; closing it would make the database a lease for every read.

Replicated actors kept running, because their rows belong to their node. Their check is now a write that needs the store, which also holds their
ticks, and no replicated actor starts from a copy while the store is taken over. `StoreEpochTest` has these cases.

That still gave a wrong answer: right after the new cluster had confirmed a change, the former one answered a read with the older state, on PostgreSQL and on SQLite.
So an acceptance now first writes an epoch of no cluster, which both refuse, and begins its own 3 s later. It costs that time once for each takeover.
`StoreOwnershipTest` reads from the former cluster at once, and fails on both databases without the wait. A recovery needs no such step if the store answers it at once, because its names wait for a lease.

No wait covers a node that is paused, or cut off from the database. An actor must answer while its database is down, and to its node an outage looks the same as a takeover that it has not read yet.
So the default refuses the takeover, and the guarantees assume that the operator who confirms it is right.
