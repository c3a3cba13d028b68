# One store epoch instead of five detectors

**Problem.** Independent model-run tests of 0.3.0 found five ways to a wrong answer through the store:

| Trigger | Effect |
|---|---|
| `ANY 1 (a, b)`, and the lagging standby is promoted | An actor confirmed at 21 answered 1 |
| An asynchronous standby that stopped before the writer began | Older states, never detected |
| A former primary that the URL lists alone | Older states |
| Nodes restarted one by one onto a dump | Half of the confirmed writes lost, with every call `ok` |
| A second cluster, or a majority that a recovery had left out, on the same database | It ran the other's reminders and took its claims |

`ConfirmedSaves`, `SaveMarker`, `WriterRegistration`, `StoppedWriters` and `ListedServers` each inferred from rows whether a server
had every save. Nothing recorded which server or cluster a store belonged to.

**What cannot be done.** A promoted standby's data is the same whether the primary confirmed nothing after the standby's last record, or
much. So is a server that was restored in place and one that restarted. If no node that saved survives, no check of the database can tell
them apart. Only a fact recorded before the saves can, or else the default must refuse.

**Design.** An epoch is one founding's use of one server process with one set of standbys. It begins in a row of the store by
compare-and-set, and counts once a view has it. The guard that precedes each transaction compares the row, the server's start time and the
standbys. `EpochRules` has the decisions, and `models/epoch.pml` checks them in 32,016 states, with seven mutations that fail.

| Question | Options | Choice |
|---|---|---|
| Which standby was waited for? | `synchronous_standby_names` alone: wrong for `ANY 1 (a, b)`, and for `*` with a detached standby. Its name: usually `walreceiver`, and `primary_conninfo` needs a privilege. The process ids of the senders, which any user sees | The process ids. Any change of them ends the epoch, so a server that has the current row was connected. Names only tell apart those that were connected together |
| A cleared setting | Check before each commit | Also after it. PostgreSQL releases waiting commits without a warning when the setting is cleared, which is what a failover manager does when the standby dies. `MUTATE_NO_RECHECK` shows the loss |
| A restart or a physical copy? | The system id and timeline are equal for both. The address changes with a pod | The same address, or the same single host in the URL. Every restart raises the epoch, so two instances never both serve |
| A restored disk snapshot | Look for the latest saves: ambiguous once rows are purged. `txid_status`: the restored server reuses the ids. A row for each backend: up to four million rows | Six rows for each node's address, one of which each batch updates |
| May an automatic recovery take over? | Always: a hidden majority that restarts takes the store back. Only from the epoch that the disks know: a crash between the row and the view then needs an operator | Also from an epoch that one of its own disks began |
| An application's own store | New optional methods: every existing store stays unfenced | A checkpoint whose claim all nodes share. It costs one `load` for each batch |
| A wrapper of the JDBC store | A method that it must forward | The guard is in a thread-local variable, where the JDBC store finds it |
| A program that founds a cluster on its SQLite file at each start | Always ask: breaks every embedded program without a data directory | A lock that ends with the process says exactly whether the former cluster runs. PostgreSQL has no such fact, so it asks |
| Wire version 4 | Keep the detectors until `cluster upgrade` | The row alone, and refuse every promotion. Nodes keep a writer's row of 0.3.0, so that its nodes wait too |

**Wrong guesses.**
- Readiness first waited for the epoch only once the data loop had a view. `cluster init` then reported success on another cluster's store.
- The view took the id that the JDBC store reported, and so never recorded the epoch behind a wrapper without `getStoreId`.
- A database with claims and no epoch was always taken for a cluster of 0.3.0, also one that a tool had just filled. A new store now has an empty row.
- Seed 37100000008 of the search: a recovery that an empty disk coordinated fell back to wire version 4, and was fenced by its own
  predecessor. A node that knows version 6 now coordinates it.

**Cost.**
- A failover without proof, a restored backup, a moved database, a copied SQLite file and a new cluster on a used PostgreSQL need one command.
- With a required standby, each operation has a second round trip.
- A restart of the server, or a standby that connects or leaves, takes one view, during which operations wait.
- A batch of one save on an idle server took 0.78, 1.00 and 0.83 ms, against 0.71, 0.68 and 0.73 ms in 0.3.0. With a synchronous standby it
  took 1.83, 2.04 and 2.05 ms, against 1.32, 1.66 and 1.43 ms. The builds ran alternately for 4 s each, on three cores of a busy machine.
- The code is larger than the detectors were (502 lines), because it also fences foundings, reads the standbys and has a command.

**Runs.** 1,000 new search seeds, from 37100001000, had no violation and one inconclusive run. Three real nodes under load went from 0.3.0 to this
build, one of them back and forward again, through `cluster upgrade`, and through a synchronous failover: all 4,213 calls were `ok` and stored.

**Not covered.** [Witnesses](store-witnesses.md) close what this design missed. Two foundings that reach two servers share nothing, so a hidden majority on a former primary keeps confirming saves.
Under `available`, two sides can begin different epochs on two servers; after the merge one server is refused.

**Tests.** `StoreRollbackTest`, `StoreOwnershipTest`, `StoreEpochTest`, `EpochRulesTest`, `StoreCommandTest`, and `StoreBackupTest` for
what 0.3.0 stored.
