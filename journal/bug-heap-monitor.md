# A filling node exited, or blamed the wrong actor (F51, F52)

**Found by** an independent model-run test of the process's environment. With the heap options of `deploy/kubernetes`, a node started actors up to
168% of its old space and then exited. And when sessions filled the heap, a match that only replaced one frame was failed and quarantined.

**Causes.** `HeapMonitor` ignored the young space until a promotion, which can be as large as the old space. `AllocationTracker` compared allocated
bytes, garbage included, with the growth of live bytes.

**Fixes.** While the number of actors grows, the young space counts towards the collection that measures the live objects. If a promotion passes the
limits anyway, the node refuses, and leaves only if the growth goes on. A suspect must hold half of the growth, which `ReachableSize` finds out by
following its fields, unless no other code has allocated that much.

**Rejected.** Always counting the young space would replace the young collections of a steady gateway by full ones.

**Test.** `FullHeapProcessTest.refusesNewActorsAndKeepsTheRunningOnes`. Both original reproductions pass, the first with sessions of 20 and of 5 KiB.

**Open.** The first version never found an actor that leaks into a static field of a busy node, which would have ended node after node. So allocation alone still decides once the
heap has grown by another 1/32 while the node refuses new actors, or is full enough for a drain. If running actors cause that growth together, one that only makes garbage can still be blamed.
And as before, a leak into a static field has no suspect if another actor makes about as much garbage for each input. In an independent model-run test, its drains then ended two of
three nodes within 45 s. `AllocationTrackerTest` has an expected failure for each.

**Cost.** Up to one more full collection for each 6% by which the actors grow in a heap that is half full.  An actor that reaches more objects than the walk may visit (one for each 2 KiB of heap, and at most two million)
counts as holding the growth.
