# K57: a replicated name that was only read kept its row

**Found by** an independent, model-run test: 2,000 of 2,000 such names had a row after their actors had stopped.

**Cause.** The load of a replicated row dropped `Loaded.isNew`, and nothing released the claim.

**Fix.** `RowClient` releases it when an actor finishes that began without a copy, created the row and never wrote it. An owner's `claimToken`, which 0.4.0 ignores, is 0 for a new name,
so a forwarded load keeps its layout. A row that a node of 0.4.0 has loaded for its peer stays.

**Test.** `RestorePacingTest.leavesNoRowOfAReplicatedNameThatWasOnlyRead`.

**Cost.** A deletion for each such name.
