# A cluster continued on an empty SQLite file (F9)

**Found by** independent model-run tests of the operator's tools and of the store, in three ways.

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| `cluster up` from another directory | 30 of 30 wallets were empty | `store.url` kept a relative path | `StoreUrlFile` stores it absolute. A stored relative path must name a file |
| A cluster founded anew, on a node in a new directory | 11 of 60 balances were 0 | The founder created a file before its seeds could publish theirs | From its start, a node announces its file under its address, and a node without a file takes a seed's |
| A moved cluster directory | No actor started | The link under the cluster's id led to the old path | A node with a file replaces that link |

A wait before creating the file was rejected, because a slow seed would defeat it. A founding needs every seed's answer, so each has announced its
file by then. The [remembered id](bug-wrong-store-after-recovery.md) refuses any other way to an empty file, and a `cluster up` that fails keeps the
previous URL.

**Tests.** `StoreUrlFileTest`, `DefaultStoreFileTest` and `StoreOnNodesTest`.

**Limit.** If all data directories are lost and neither the founder nor a seed has the file, nothing that the founder can ask knows of it.

**Cost.** One more link per node in the temporary directory.
