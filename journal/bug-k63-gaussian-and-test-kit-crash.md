# K63: `nextGaussian` differed between JDKs, and the test kit's crash kept the mailbox

**Found by** an independent, model-run test. Some millions of calls gave another trace on JDK 25 than on 17, against P1. A message behind `holdMessages` survived `ActorTestKit.crash()`.

**Cause.** `SeededRandom` inherited the method, whose tail the JDK has changed. `LocalActor.end` served stops and crashes alike.

**Fix.** Both overloads use the Box-Muller transform with `StrictMath`. A crash empties the mailbox, and ends its requests as `Unknown`.

**Tests.** `SeededRandomTest` and `ActorTestKitTest.losesTheMailboxInACrash`.

**Cost.** A seed gives other normal values than in 0.4.0. A difference after such a call in another build's recording is therefore inconclusive, and needs the build that recorded it.
