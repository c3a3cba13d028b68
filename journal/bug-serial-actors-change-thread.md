# A slow parallel actor moves the serial actors to another thread (F72, open)

**Found by** an independent model-run test of the actor runtime, in which a serial actor counted in a `ThreadLocal`.

**Cause.** Cheap parallel actors run on the data loop's thread. When one turns slow, the loop continues on a new thread.

**Tried and undone.** Once a serial actor had started on a node, all parallel turns went to workers. The original reproduction passed, but the result was worse
than the bug. An independent model-run test of the fix found that one slow parallel actor on two cores occupied the only worker: cheap parallel actors answered
7 of 300 requests instead of all. They also became much more expensive. Two nodes in one JVM on three shared cores, with 512 parallel echo actors in a closed loop,
gave these replies per CPU-second in alternating runs:

| On the loop | On workers |
|---|---|
| 2,512,000 | 349,000 |
| 1,701,000 | 614,000 |
| 1,985,000 | 443,000 |

**Rejected.** Letting the serial actors wait for their thread would let one stuck parallel actor stop them all.

**Not tried.** A worker of their own for whole batches of cheap turns.

**Test.** `LoopThreadTest.keepsTheThreadOfSerialActors` is an expected failure.
