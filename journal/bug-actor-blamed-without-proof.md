# An actor was stopped for the heap without proof

**Cause.** [The earlier fix](bug-heap-monitor.md) required that a suspect holds half of the growth, with two exceptions. It waived that proof once the heap
kept growing, so an actor that only made garbage lost its state. And its walk gave up after one object for each 2 KiB of heap, and then assumed the worst, so a
large ranking of small entries counted as holding any amount.

**Fix.** The waiver is deleted, and a walk that fails proves nothing. The walk keeps a Bloom filter in place of an exact set, and so has no limit on objects. A false
positive only lowers the sum. It would also cut a linked list short, so the walk reads three objects past one that seems visited, without counting them.

| Option for a leak into a static field | Result |
|---|---|
| Blame by allocation alone | The bug. Garbage and a leak look alike |
| Walk the static fields too | It shows that the memory is held, but not who added it |
| Hold the suspect's messages, and see whether the growth ends | Not tried. It needs several full collections in a heap that is about to fill |
| **No suspect; the node drains** | Chosen, unless no other code has allocated half of the growth, which is a proof |

**Tests.** `AllocationTrackerTest.neverBlamesAnActorForItsGarbage` was an expected failure. Two new cases have 2.2 million objects that hold too little, and a
chain of 3 million that holds enough.

**Cost.** On a busy node, a leak into a static field now drains the node, and the actor moves on and leaks at the next. That loses no state, but it is an open outage.
Reachability is also no exclusive ownership: an actor that makes most of the garbage and references a shared cache that fills is still a suspect. The walk takes a
hundredth of the heap, at most 64 MiB.
