# `--final-states=discard` did not hold for the files of release 0.4.0

**Found by** an independent, model-run test. It was a gap in [K15's fix](bug-k15-final-states-after-restore.md).

**How it showed.** Release 0.4.0 stops in an outage, and a backup is restored and accepted under this release. A node then restarts, or was down at the acceptance.
Up to 15 of 45 actors had the discarded state, and the others the backup's.

**Cause.** Such an entry has no epoch of the store, so each reader took that of its own first view. For a later reader, that followed the acceptance.

**Fix.** The first reader takes the epoch from `hint`, before it joins, and writes the file again with it. Release 0.4.0 still reads that file.

**Rejected.** To discard every entry without an epoch after any such acceptance: a later rollback and stop would lose its states.

**Test.** `DataDirectoryTest.givesEachReaderOfTheFinalStatesOfRelease040TheEpochOfTheirStop`.

**Cost.** One more write of the file, at the first start. If it is damaged, or cannot be written, only that process has the epoch.
