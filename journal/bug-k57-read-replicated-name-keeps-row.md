# K57: a replicated name that was only read kept its row

**Found by** an independent, model-run test: 2,000 of 2,000 such names had a row after their actors had stopped.

**Cause.** The load of a replicated row dropped `Loaded.isNew`, and nothing released the claim.

**Fix.** `RowClient` releases it when an actor finishes that began without a copy, created the row and never wrote it. An owner's `claimToken`, which 0.4.0 ignores, is 0 for a new name,
so a forwarded load keeps its layout. A row that a node of 0.4.0 has loaded for its peer stays.

**Test.** `RestorePacingTest.leavesNoRowOfAReplicatedNameThatWasOnlyRead`.

**Cost.** A deletion for each such name.

## After a move

A successor found the row of its source's claim, so the name was no longer new, with or without replication. It cannot tell that row from a deleted state's, which must stay to fence a late write.
So a flag behind the moved claim now says that no activation has written the row, and the first write clears it. Release 0.4.0 drops the flag, and the row then stays.
A release by the source was rejected on paper: it races with the successor's claim, and a drain would wait for one deletion for each name.

**Test.** `RestorePacingTest.leavesNoRowOfANameThatWasOnlyReadAndHasMoved`.
