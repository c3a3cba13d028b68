# A durable context lost what another callback did with it

**Found by** an independent model-run test of the core. Release 0.2.0 has it too.

**Symptom.** A serial actor, such as a lobby, used a durable actor's context or reply. `persist` wrote nothing, and the reply never left. After `stop()`,
the actor discarded every message without a dead letter. On another thread the same calls did not throw, and a `Checkpoints.save` there blocked all later saves.

**Cause.** These methods only set fields, which the end of the actor's own callback acts on. Only outputs checked the thread.

**Fix.** Each change passes `GatedContext.beginChange`. It throws on a wrong thread, and in another actor's callback schedules an own one. The change is
completed before any own callback runs, so that one's exception cannot take it back. `stop()` from outside takes effect in such a callback, after the
waiting messages, as for a plain actor. Throwing in the other actor's callback was rejected: with a ticking actor, such replies worked in 0.2.0.

**Tests.** `SharedContextTest`, and `OwnStoreOnNodeTest.throwsIfAnotherThreadPersists`.

**Cost.** One thread check per change of the state.
