# A restarted node used a former primary beside its successor

**Found by** an independent model-run test of the operator's tools.

## Symptom

After a lossless failover, the former primary started again, and then one node restarted. Its 10 of 30 wallets lacked a confirmed update, and confirmed further ones there. 0.2.0 has it too.

## Cause

The driver takes the first writable host of the URL. Both servers have the store's id, and a new process has no saves to look for.

## Fix

At its first verification, and whenever its server has changed or restarted without a rise of the timeline, a process asks each host of the URL. It refuses its server if a writable one has the same table on a later timeline, and no mark of lost saves.

**Partly fixed.** A node that cannot reach the successor, or whose URL or `DataSource` does not list it, still uses the former primary. Keeping the timeline in the data directory was considered and not built: every node that starts later would refuse a server whose loss the operator has accepted.

## Test

`StoreRollbackTest.refusesAFormerPrimaryThatRunsBesideItsSuccessor`, and `claimsNothingOnARestartedFormerPrimaryAfterMissingTheFailover` for a node that was paused, which an independent model-run test showed the first fix to miss. `refusesAFormerPrimaryWhoseSuccessorIsNotListed` is an expected failure.

## Cost

One more connection to each listed host at a start, and up to 2 s for each that does not answer.
