# K65: with `node.cores`, a queued effect started after an eviction, or was dropped by a drain

Found by an independent, model-run test.

**How it showed.** Calls of one core used all permits of an effect. Another core's call then started 15.7 s after its actor's successor had answered,
or never started in a drain that exited with 0.

**Cause.** Each core took up to `maxConcurrency` calls for started, and passed them to a second queue in `EffectLimit`. The checks of the lease and
the timeout, and the drain's report, saw only the first.

**Fix.** A core takes a permit of the process before a call leaves `Effects`' queue, and `EffectLimit` grants permits in the order of asking. Calls to
the checkpoint store still wait for their permit outside the core: the store fences them, and `StoreForwarder` notices a dead store only by calls that
it has started, so the cores would notice it one after another.

**Test.** `CoresTest.refusesACallWhoseTimeoutEndsWhileAnotherCoreHasAllPermits`.

**Cost.** With several cores, a permit returns through its core's loop, so a saturated effect waits for up to two more turns between calls. Not
measured.
