# A failover to an asynchronous standby served older states (F19)

**Found by** a model's comparison of S5 with the PostgreSQL notes. `StoreRollbackTest` reproduces it: a save is confirmed while the standby is
down, the standby is promoted, and the next restore gives the earlier state.

**Cause.** The standby has the store's id, and nothing else was compared.

**Fix, in part.** Each process remembers the last row of its latest confirmed batches (`ConfirmedSaves`). The guard in each transaction also
compares the server's start time and the table's object id. When either has changed, the process looks for those rows. If one is missing or
older, it marks the id's row, which fails every node's guard until an operator removes the mark.

| Option | Result |
|---|---|
| Compare log positions and timelines | Reading the timeline's history needs privileges, and a restored dump has no such position |
| A counter for each node, written with each batch | A further write in each transaction |
| Look for the latest saves in every transaction | An operator who deletes one actor's row would stop the cluster at once |
| Look for them when the server or table has changed | Chosen |

The first version took every absent row for a loss. An independent model-run test purged a deleted actor's row and restarted the server, and 30 of 30
intact actors became unavailable. An absent row now counts only if it had a state, and the server's address or the table has changed (`StoreFaultTest`).
The same test then hid a rollback at an unchanged address behind the first save of a new name, so a process now remembers 64 names. Such a rollback
still passes if all the lost ones among them were new.

**Still open.** Another node can restore an older state before the writer has reconnected, or if the writer has ended. In the second case
no surviving process or disk has heard of the save, so the run cannot be told from one without it. Closing that needs a second synchronous copy
of something from each commit, which is what a synchronous standby is. The test has this case as an expected failure.

**Cost.** A failover that loses saves stops all durable actors until an operator decides. Nodes of release 0.2.0 ignore the mark.
