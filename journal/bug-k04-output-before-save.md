# K4: a successor exposed a `persist` that no store had

**Found by** the search, as a repeated key: seed 41000013822 of `transfers.yaml`, shrunk to [repeated-key-before-save](../scenarios/regressions/repeated-key-before-save.yaml).
An independent, model-run test then showed it for every output, on real processes.

**How it showed.** A `persist` waited for a database that was down, and its host crashed. The heir answered with that change, and ran effects. After a crash of all nodes the change was gone.

**Cause.** Only the host knew that the outputs waited for the store. Its copy said *continue*, and the heir wrote the row in the background.

**Fix.** A change tells the node what waits for the store (`StoreWait`). While a `persist` is unsaved, `Replica.canSuccessorBypassStore` is false, and that one predicate decides three things:
the header says *ask the store*, a move passes through the row, and a failed actor does not restart from memory. An activation that has asked the store answers nothing before its own first write.
No format changes. `saveInBackground` does not count, or a match that saves now and then would stop at a failover during an outage. A background save that carries a waiting `persist` does.

| Option | Assessment |
|---|---|
| Every repeat waits for the store | It misses reads and effects. Clients repeat their inputs after each failover, so matches would stop while the database is down |
| A new flag in the header | The first plan. The existing header *ask the store* already has that effect, also on heirs of 0.4.0 |

**Tests.** `UnsavedPersistTest`, the schedule above, and the mutants `CONTINUE_BEFORE_SAVE` and `MOVE_BEFORE_SAVE` of `models/ledger.pml`.

**Cost.** Each `persist` sends one more record, with an unchanged state. A failover during a `persist` waits for the database, as the actor did before it. An actor whose `onStop` persists moves through the store.
