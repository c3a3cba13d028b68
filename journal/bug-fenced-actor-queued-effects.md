# The queued effects of an actor that only the store had fenced still started

Found by an independent, model-run test, as a lead from reading the code.

**How it showed.** A call that waited behind `maxConcurrency` started after its actor had stopped as `LOST`.

**Cause.** `Effects.tryWithhold` asked only whether the actor had lost its name, which a fenced one keeps.

**Fix.** Such an actor ends in the phase `FENCED`, and its waiting calls are refused.

**Test.** `FencedActorTest.startsNoQueuedEffectAfterItsWriteIsRejected`.

**Cost.** None.
