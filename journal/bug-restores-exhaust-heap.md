# A node could not restart with the states that it had held (F50)

**Found by** an independent model-run test of the environment. A node that had held 160 states of 1 MiB ran out of heap after restoring about 115.
85 such actors that restarted together failed with `OutOfMemoryError` for 23 s.

**Cause.** The search for unknown components keeps a copy of the value, and the activation kept that result even if it was empty. A batch of effects
was bounded by its inputs, and a load's input is only a name.

**Fix.** An empty result is dropped. The size of a batch that returns states follows from the results of the previous one: it begins at 1, grows
at most fourfold, aims at 8 MiB, and falls to a quarter after a failure.

**Tests.** `StateRewriterTest.keepsNoCopyOfAStateWithoutUnknownComponents` and `DurableStartTest.restoresLargeStatesInSmallBatches`.

**Cost.** A burst of restores takes up to five more round trips to reach full batches. The size is an estimate: large states that directly follow
hundreds of small ones come in one large batch, which is repeated in quarters if it fails.
