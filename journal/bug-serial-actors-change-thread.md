# A slow parallel actor moved the serial actors to another thread (F72)

**Found by** an independent model-run test of the actor runtime, in which a serial actor counted in a `ThreadLocal`.

**Cause.** Cheap parallel actors ran on the data loop's thread. When one turned slow, the loop continued on a new thread, with the serial actors.

Java cannot preempt a handler. So a thread that must stay available to the serial actors can never run a parallel one.

| Option | Result |
|---|---|
| The serial actors wait for their thread | One stuck parallel actor stops them all |
| All parallel turns go to workers once a serial actor has started | Tried and undone. On two cores, one slow actor occupied the only worker, and cheap actors answered 7 of 300 requests. 512 parallel echo actors fell from 2,512, 1,701 and 1,985 thousand replies per CPU-second to 349, 614 and 443 |
| Two threads drive the loop in turn, and switch whenever the other has work | The second column below |
| **The same, but a thread with work keeps the loop for 250 µs** | Chosen |

Thousand replies per CPU-second, for two nodes in one JVM on four cores, with echo actors in a closed loop. Each pair of columns alternated in one run.

| Actors | Before | Switch at once | Before | With the quantum |
|---|---|---|---|---|
| 512 serial | 1,733, 1,995, 1,885 | 2,003, 1,956, 1,896 | | |
| 512 parallel | 1,752, 1,771, 1,893 | 1,978, 1,969, 2,014 | | |
| 256 of each | 1,764, 2,101, 1,901 | 1,332, 1,090, 1,274 | 1,547, 1,447, 1,365 | 918, 1,022, 1,105 |
| 4 of each | 1,074, 1,050, 1,084 | 53, 54, 55 | 979, 867, 747 | 206, 200, 277 |

**Went wrong.** The node's scope stayed bound to the previous thread until its next callback. An event sink of the demo's load uses that scope, and so ended a node.
Each iteration now binds it.

**Tests.** `LoopThreadTest.keepsTheThreadOfSerialActors` was an expected failure. Another case alternates both sorts, and checks that both threads end with the node.
The simulator has one thread, so the search reaches the two batches but not the switch.

**Cost.** Nothing measurable on a node with one sort of kind. A saturated node with both has 0.7 times its former rate, and a quarter with very few callers. A call from
one sort to the other waits for a switch, which the last row puts at about 20 µs. Open-loop traffic was not measured.
