# K54: a restart with many final states evicted its node

**Found by** an independent, model-run test.

**How it showed.** Three hosts restarted with 67,000 final states each. One was evicted, and its names were `STATE_LOST` until it had rejoined.

**Cause.** Every name was claimed at once. The effect's queue refused the loads beyond 16,384, and each was repeated by a timer of its own.

**Fix.** All claims of `RetainedCopies` pass the `TakeoverPacer`. At most 1,024 are undecided, and at most 4,096 activations that only write a row exist at once.

**Test.** `RetainedStateTest.limitsTheActivationsThatWriteFinalStates`.

**Cost.** A name waits for its turn.
