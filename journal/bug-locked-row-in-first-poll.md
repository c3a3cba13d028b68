# A row that was locked during its host's first poll waited for 300 s

Found by an independent, model-run test, as a lead from reading the code.

**How it showed.** The first poll of a restarted host did not return an actor whose wake-up row another transaction had locked.

**Cause.** That poll makes the host's rows due once, and skips locked ones.

**Fix.** It also returns the names that it has skipped, up to one batch, so their actors start at once.

**Test.** `PostgresStoreTest.wakesALockedRowInTheFirstPollOfItsHost`.

**Cost.** One more query in that poll.
