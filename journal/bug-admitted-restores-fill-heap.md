# A drain of durable actors filled the heaps of its peers

**Found by** an independent model-run test of the operator's tools. Release 0.2.0 has it too.

**Symptom.** Three nodes held durable states of 65% of their heaps, and one was drained. The peers passed 90%, exited, and lost their own in-memory actors.

**Cause.** A saved durable actor moves without a state, and a wake-up starts one without a state. So a node admitted hundreds before their restores took any memory, and nothing stopped those restores.

**Fix.** While the heap is low, `Effects` fails an actor's first restore, whether it is waiting or has just returned. The actor repeats it as in an outage of the store. Writes go on, so an unsaved state that has moved
becomes durable, and wake-ups stay in the store. An actor that starts again on its own node, as after a rejected move, still restores, because its predecessor has freed that memory.

After each 1/128 of the heap that was restored, the node looks at the long-lived space. From 80%, garbage included, restores wait until a collection has measured the live objects. A batch aims at the same 1/128.

**First attempt.** Only the first part. The original script then still ended a peer: restores took it from 65% to 95% within a second, which is faster than `HeapMonitor` reacts.

**Rejected on paper.** Refusing or delaying offers while restores wait would tie each drain to the speed of the store.

**Tests.** `LowHeapRestoreTest` for drains and for the failover of restarting kinds, and `FullHeapProcessTest.restoresOnlyTheStatesThatFitTheHeap`.

**Cost.** A burst of restores on a nearly full heap pauses for up to 125 ms and a full collection. Heaps below 1 GiB restore in smaller batches. An admitted actor is not passed on to a member that has room:
its requests are refused until the heap has room or it stops after 30 s, and one of a restarting kind waits on that node without that limit.

An independent model-run test of this fix confirmed its cost. With one small heap among large ones, about 200 names were still refused after 45 s. Before the fix they
answered within 15 s, mostly because that node had exited and lost its other actors. The fix stays, since that loss is worse. A node with a low heap could pass its starts to
another member, as one without a store does; that was not tried. `LowHeapRestoreTest.passesAWaitingActorToAMemberWithRoom` is the expected failure.
