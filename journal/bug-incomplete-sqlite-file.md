# The SQLite file lacked saves after a clean stop (F10)

**Found by** an independent model-run test of the operator's tools. After `cluster down`, a copy of the file lacked 32 of 600 wallets. A backup that
was copied over it was damaged by the remaining log.

**Cause.** A node started its services and never stopped them, so no connection was closed.

**Fix.** `Service.stop` runs after the node's last effects. The store then moves the log into the file, and closes its pool. Closing alone is
not enough, because SQLite does that only for the last connection, and nodes stop together. `docs/durable-state.md` has a backup and
restore procedure for each store.

**Test.** `StoreBackupTest` runs both procedures, and copies the file after a stop.

**Cost.** A stop takes up to 2 s longer while another process writes to the file.
