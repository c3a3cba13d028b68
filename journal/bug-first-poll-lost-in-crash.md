# A crash of the database undid a restarted host's first poll

**Found by** an independent, model-run test, by reading.

**How it showed.** A host's first poll makes the wake-ups of its previous process due. With the WAL writer paused, a crash of PostgreSQL put them back to their check time, up to 5 minutes later.

**Cause.** All statements of a poll committed asynchronously, but no later poll repeats this one.

**Fix.** It commits durably. The report of a stopped actor needs no change, because it is repeated after 3 and 30 s, and after a failure.

**Test.** `PostgresStoreTest.keepsTheWakeUpsOfTheFirstPollOfAHostThroughACrash`.

**Cost.** One flush for each page of a host's rows, at its start and after an acceptance.
