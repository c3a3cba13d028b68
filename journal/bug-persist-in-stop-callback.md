# `persist` in `onStop` was lost (F15)

**Found by** an independent model-run test of the actor runtime: 30 of 30 drained sessions lost the play time that `onStop` had added.

**Cause.** A move encodes the state before `onStop`. The new test showed the same loss after `stop()`: the write of `onStop` raced with
the restore of a successor that waiting messages had started, and 11 of 20 credits were fenced.

**Fix.** If `onStop(MIGRATED)` changes the state, `StoreClaim.finalState` moves in place of the saved one. A recording keeps the saved
one, which is what a replay compares. After `stop()`, `onStop` runs before the runtime's stop, which then waits for its write.

That left the outputs of such an `onStop` in a move or a shutdown. They must not leave before its write is durable, so they became dead letters. The
activation now keeps running after the callback (`StoreClaim.postponeStop`), handles nothing else, and stops once they have left. The wait
ends after 5 s, so that a drain still completes in an outage of the store.

**Tests.** The tests of `onStop` in `DurableStopTest`, and `DurableReplayTest`.

**Cost.** A stop whose `onStop` changes the state takes one more write. So does a move whose `onStop` persists and sends.
Recordings have a new output type.
