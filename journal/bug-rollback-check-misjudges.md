# Five errors around the check for lost saves

**Found by** an independent model-run test of the store and the operator's tools. All concern the fix of F19.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a restore from a physical backup at the same address, 30 of 30 wallets answered older states, undetected | 64 later saves of new names had displaced all evidence, and an absent row on the same server counted as purged | `SaveMarker`, below | `StoreFaultTest.detectsARollbackAtTheSameAddressBehindManyNewNames` |
| Actors were erased as documented. A lossless failover then marked the store, and stopped all durable actors | Their former host had not seen the deletion, and an absent row on another server counted as lost | `SaveMarker` | `StoreFaultTest.takesNoPurgedRowForALoss` |
| After an accepted loss, a running actor saved its reminder again, but it never fired | A save wrote the wake-up only if the actor had changed it | Each save of an actor with a reminder, or of a restarting kind, writes it | `DurableFaultTest.firesAReminderThatALaterSaveRestoresAfterARollbackOfTheStore` |
| After a lossless switchover, `cluster restart` with the new URL stopped at the first node for good | That node was not ready while it waited for the others, which could not reach the new server before their restart | That wait leaves a node ready if its predecessor had lost the former server, and the new one has its saves | `StoreRollbackTest.isReadyAfterSuchARestartWhileOtherWritersHaveTheOldUrl` |
| A dump restored on a new server that had once failed over gave "may lack saves" | The table got the same object id, so the dump's writer rows seemed to be of an earlier timeline | The rows also name the server's system identifier | `StoreRollbackTest.usesADumpOnAnUnrelatedServerThatHasFailedOver` |

An absent row alone cannot tell a purge from a rollback, and each earlier rule was wrong for one of them. Within a second after its saves, a process now
commits a row with their count. If the server has that row, it has received the saves, so an absent row was purged. If a confirmed marker is missing, the server was rolled back.

The first fix of the restart left every waiting node ready. An independent model-run test then deployed the URL of a promoted copy to all nodes, with status 0.

It found two more gaps. A loss behind 64 deletions passed, since an absent row is right for each: a missing marker that preceded a confirmed save now proves the
loss by itself. And a restore of only the checkpoint table kept the markers, so its absent rows counted as purged: a marker now names that table.
`StoreRollbackTest` has both cases.

The repeated wake-up made replays of 0.2.0's actor recordings inconclusive, which `ReleasedOutputTest` showed. A replay of another build now accepts a save that differs only by it.

The test of purged rows had a case that expected the false alarm. It now expects none, and `StoreRollbackTest.detectsTheLostFirstSaveOfANewName` has the real loss that the case stood for.

**Limits.** The earlier rule still decides for the saves of the last second, and without access to `kinetra_host_v1`.

**Cost.** One small durable write a second from each process that saves. A save of an actor with a wake-up updates two rows instead of one. Neither was timed.
