# A timed-out write's wake-up outlived its actor's stop

**Found by** an independent, model-run test, from reading. It came with the fix of [K52](bug-k52-polls-rewrite-wake-ups.md), and was never released.

**How it showed.** On PostgreSQL, a write with a wake-up committed after the statement of the next write, which clears it, had begun. The wake-up stayed, so the store would start a stopped `withRestartAfterHostLoss` actor again.
One process orders its own batches of a name, so this needs a write that it has given up, or one that it has forwarded.

**Cause.** A batch clears a wake-up only if the name has one, which spares most names a second row. The upsert of the checkpoint sees the newest row, but that check read the statement's snapshot.

**Fix.** The statement also clears the wake-up if the snapshot's version of the checkpoint is not the one that it has replaced: that version's `xmax` is then not the new version's `xmin`.

| Option | Rejected on paper, because |
|---|---|
| Always write the wake-up | Each name that ever stops gets a second row |
| Compare the sequence numbers | A write that fails leaves a gap too, and the comparison needs the input's row |
| A second statement with a new snapshot | It sends and joins all keys again |

**Test.** `BusyDatabaseTest.clearsAWakeUpThatCommitsAfterTheStatementHasBegun` failed in its three cases. A trigger holds the later statement, so it needs no timing.

**Cost.** One more index lookup for each row of a batch with wake-ups. It was not timed. SQLite has one writer, and is not affected.
