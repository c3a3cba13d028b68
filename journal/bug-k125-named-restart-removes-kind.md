# K125: a restart of named nodes removed a durable kind without a warning

**Found by** an independent, model-run test.

**How it showed.** One node got a release that renames `wallet` through a crash. A restart of the others by name exited with 0, and all balances read 0.

**Cause.** `RemovedKindCheck` took named nodes for a rollback if any member already had their new kinds. A forward deploy looks the same.

**Fix.** The exemption is gone. The printed rollback has `--remove-kind` for each durable kind that the restarted nodes have added.

**Test.** The release `Renamed` in `BadReleaseTest`.

**Cost.** A rollback that is typed by hand needs the option too.
