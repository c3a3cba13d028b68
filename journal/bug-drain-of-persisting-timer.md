# A drain failed on a timer that persists faster than the store confirms (F60)

**Found by** two independent model-run tests, of the store and of the clients' history. With a 20 ms timer and a database 25 ms away,
a drain took 17 s, ended with status 3, and dropped messages.

**Cause.** Each write's result started the next write, so the hand-over never found the actor idle.

**Fix.** From 3 s on, a drain defers the timers and updates of an actor that owes no reply. The hold of a pending write no longer counts
as such a reply, and the writer's own timers are never deferred. Deferring in `GatedContext` was rejected, because a replay does not
see hand-overs, and would run those callbacks earlier.

**Test.** `DurableStopTest.drainsAnActorThatPersistsFasterThanTheStoreConfirms`.

**Cost.** Such an actor moves after 3 s, and its last tick is late by one write. Placement still does not move it.
