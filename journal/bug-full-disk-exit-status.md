# A full disk at the start counted as a bad setting

**Found by** an independent model-run test of the operator's tools. A node that could not create its data directory exited with 2, so its
supervisor did not start it again when space returned.

**Cause.** `NodeCommand` turned every `FileSystemException` into bad input.

**Fix.** Only the faults of a path are bad input; others give status 3. They are told apart by class, because the reason's text is translated.

**Test.** `DiskFailureTest`.

**Cost.** A read-only file system and a name that is too long give status 3 too.
