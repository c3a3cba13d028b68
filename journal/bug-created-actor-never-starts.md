# A restarting actor that was created in an outage never started

**Found by** an independent model-run test of the clients' history. 12 `withRestartAfterHostLoss` actors were created with `Ok` while the database was
down. None started after an outage of 34 s, and 5 did not after one of 3 s with a killed node.

**Cause.** `create` was answered before the restore. Only the write after it adds the wake-up from which the store restarts the actor.

**Fix.** Such a creation is answered once that write is durable, and otherwise ends as `Unknown`. A move or a shutdown waits for the creator as for
any caller. The activation goes on trying to restore after 30 s.

**Tests.** `DurableStartTest.confirmsACreationOnlyOnceTheActorWouldRestart` and `confirmsNoCreationThatAStopOfTheClusterInterrupts`.

**Cost.** Such a `create`, and lookups and watches during it, wait for two round trips to the store.
