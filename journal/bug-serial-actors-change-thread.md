# A slow parallel actor moved the serial actors to another thread (F72)

**Found by** an independent model-run test of the actor runtime, in which a serial actor counted in a `ThreadLocal`.

**Cause.** Cheap parallel actors ran on the data loop's thread. When one turned slow, the loop continued on a new thread.

**Fix.** Once a serial actor has started on a node, parallel turns go to workers. A node with one core gets one worker. With
`node.max_actor_threads: 1` there is none, and the thread can still change.

**Rejected.** Letting the serial actors wait for their thread would let one stuck parallel actor stop them all.

**Test.** `LoopThreadTest`. The original reproduction passes.

**Cost.** It is high for cheap parallel actors on such a node. Two nodes in one JVM on three shared cores, with 512 parallel echo actors in a closed loop,
gave these replies per CPU-second in alternating runs. Nodes with only one sort of kind run as before.

| Before | After |
|---|---|
| 2,512,000 | 349,000 |
| 1,701,000 | 614,000 |
| 1,985,000 | 443,000 |
