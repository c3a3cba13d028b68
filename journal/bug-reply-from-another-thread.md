# A reply from another thread corrupted other actors' data (F11)

**Found by** an independent model-run test of application mistakes. One actor called `reply.send` from an executor's thread. Correct actors
on its node then answered `Ok` with wrong values, that actor's private reply among them, and confirmed saves became unreadable.

**Cause.** All actors of an executor encode into one buffer. The thread was checked only when the output was released, after the encoding.
While the actor was in a turn there was no check at all, because `isInTurn` does not say on which thread.

**Fix.** An executor knows its thread, and every operation of a context, a reply and a `Cancellable` begins with `Scope.checkAccess`. So does each output of a durable actor.

**Test.** `ForeignThreadTest` makes 14 kinds of call from another thread in the middle of an encoding. Both original reproductions pass.

**Cost.** One volatile read for each operation, which was not measured. A call that had no effect, such as a second `reply.send`, now throws on another thread too.
