# A failover to an asynchronous standby served older states (F19)

**Found by** a model's comparison of S5 with the PostgreSQL notes. `StoreRollbackTest` reproduces it: a save is confirmed while the standby is
down, the standby is promoted, and the next restore gives the earlier state.

**Cause.** The standby has the store's id, and nothing else was compared.

**Fix.** Each process remembers the last row of its latest confirmed batches (`ConfirmedSaves`). The guard in each transaction also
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

That detected a loss only when the writer reconnected, so another node could serve the older state first, or for good if the writer had ended. Each process
now keeps a row with the server's timeline in `kinetra_host_v1` (`WriterRegistration`). On a later timeline, nobody uses the store until each such row's
process has found its saves. A row is removed after its process's last save, by a graceful stop or 30 s after a crash, so a standby that has the
removal has the saves. A server with a synchronous standby has no rows.

| Option | Result |
|---|---|
| Refuse every failover to an asynchronous standby | Complete, but each planned switchover, which loses nothing, would stop the cluster until an operator acts |
| Wait a fixed time after a failover | Slow for all, and no proof for a writer that is paused or has ended |
| Wait for the registered writers | Chosen |

**What cannot be detected.** A process starts after the standby's last commit, saves, and ends with the primary. Compare that run with one in which it
saves nothing. The standby and every surviving process have received the same bytes in both, so they must answer alike: either both runs serve, or the
lossless one is refused too, which is the first option. Telling them apart needs a second synchronous copy of something from that process, which is what
a synchronous standby is. `StoreRollbackTest` has this case as an expected failure. If such a process survives, it marks the store when it reconnects.

The rows also miss a primary whose `synchronous_standby_names` is cleared after its standby has stopped: an independent model-run test then read 26 of 26
older states. Rows for synchronous servers too would close that, but each of their failovers beside a crashed node would need an operator.

**Cost.** A failover that loses saves stops all durable actors until an operator decides. So does one to an asynchronous standby within 30 s after a node's
crash. Any other waits for the last node's reconnection. Each node runs four small statements every 3 s, and its stop takes up to 2 s longer while the
database is down. Nodes of release 0.2.0 ignore the mark and the rows.
