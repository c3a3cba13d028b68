# A drain's two waits exceeded its timeout

**Found by** an independent model-run test of the fix for effects in a drain. With 343 actors that each ran an effect of 500 ms in `onStop`, 4 of 28 long-polling actors lost their state. 0.2.0 kept them.

**Cause.** The drain asked no actor to stop for up to 15 s while such effects waited. A busy actor's 19 s began only when it was first asked, so the sum passed `node.drain_timeout`.

**Fix.** The drain waits only when the effects begin to fill their queue, which the 343 do not. That wait counts towards a busy actor's time, and does not hold back its last attempt.

**Test.** `DrainEffectTest.waitsForBusyActorsAndForLastEffectsAtTheSameTime` and `stopsAllIdleActorsAtOnceIfTheirLastEffectsFitTheQueue`, which fail without the fix.

**Cost.** After a long wait for effects, a busy actor has as little as 4 s to finish.
