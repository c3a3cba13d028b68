# Two ways in which the PostgreSQL tests depended on timing

**Found by** a model's review of the real-time tests, and repeated runs on three busy cores.

## The store's probe was taken for an abandoned save

`PostgresStoreTest.leavesNoServerProcessWaitingForALockedTable` expected no waiting server process after a save had timed out. The store probes once a second, and a probe also waits for the locked table. The test failed if one began just after the save's start or just after its failure, which happens if the preceding saves take about a second.

The test now notes the start time of the save's statement, and expects that this statement has ended.

With the real interval no failure was seen, in 3 runs. With a probe every 1 to 150 ms, 4 of 5 runs failed before the change, and 0 of 23 after it.

## The first connection of a JVM timed out

A store's pool waits 2 s for a connection. On a busy machine, the first connection of a JVM, which loads the driver's classes, can take longer. A test's first save then failed with "the checkpoint store does not answer". A node repeats such an operation, but these tests call the store directly.

`PostgresServer` now connects once after its first start. With eight new JVMs at a time on three cores, `StoreIdentityTest.failsEveryOperationWhileTheDatabaseHoldsNoStoreOrAnother` failed in 4 of 16 runs before the change, and in 0 of 16 after it.

## Cost

None.

A second reading found the first replacement of the assertion weaker: it could take the probe for the save. The test now waits until every statement that began before the save failed has ended.
