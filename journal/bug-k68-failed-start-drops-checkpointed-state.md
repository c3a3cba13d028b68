# K68: a commanded drain discarded the state of an actor with `Checkpoints` whose `onStart` threw on both nodes

Found by an independent, model-run test.

**How it showed.** Five of five actors went back from 101 coins in memory to the 1 of their checkpoints, and the node exited with 3.

**Cause.** `Activations.tryKeepState` took each state with a store claim for a durable actor's, which can start from its store. A plain actor that has
used `Checkpoints` has a claim too.

**Fix.** Only a durable kind starts from its store instead. Judging by the state's own trailer was a wrong guess: a plain actor's state then blocked
its name for good in a release that had made the kind durable, which `CheckpointReleasesTest` showed.

**Test.** `FailedDrainTest.keepsAStateThatIsAheadOfItsCheckpointAndStartsOnNoMember`.

**Cost.** Such an actor answers `START_FAILED` until it starts, instead of returning to its checkpoint.
