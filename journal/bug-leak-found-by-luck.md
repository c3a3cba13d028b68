# A leak was found only by luck, or not at all

## A young space hid the leak

**Found by** CI: `ContainmentProcessTest.stopsAndQuarantinesAnActorThatLeaks` failed once in three runs. With three runs and three busy loops on three
cores, it failed in 4 of 12. The actor was quarantined for an `OutOfMemoryError`, which could as well have hit another actor or a thread of the node.

**Cause.** The monitor read only the long-lived space, 88 of the 124 MiB. The leak filled the young space unseen, and arrived 32 MiB at a time. Even passing runs
first measured 101 to 114 MiB of live objects. If the tracking began at that promotion, the "growth" also included what had been allocated before it, so no
actor had allocated half of it, and the baseline was never corrected. The first guess, a starved monitor thread, was wrong: contention only shifts the promotions.

**Fix.** `LiveEstimator` counts the young space by the share that survived its last collection. The first collection on a low heap becomes the baseline. Since a
growth can now be small, a suspect must also hold an eighth of the space.

With only that, five of six leaks were stopped at 73 to 84 MiB, and one at 105: the leak still raced with the checks. So a tracked actor that has allocated a
twelfth of the heap since a check now waits for the next. This limits one actor to about two thirds of the heap per second, only while the heap is on course to fill.

## A node drained for the memory of one running handler

In one of the next nine runs, two collections fell into the one turn of `fill`, which no tracker counts before it ends. The node drained, although the
handler then failed and freed its memory. An exhausted heap now counts only if a further collection finds it so after all turns of that time have ended.
That delays a drain by 250 ms, or by up to `actor.handler_timeout`.

## A leak into a static field drained one node after another

[Requiring a proof](bug-actor-blamed-without-proof.md) had left it without a suspect on any busy node (S8).

| Option | Result |
|---|---|
| Blame an actor that was the largest allocator on two full heaps | On paper: a leak in all actors fills every heap, and the one that makes most garbage loses its state |
| Collect before and after one turn | On paper: the serial collector leaves up to 5% of dead objects, far more than a turn retains |
| JFR's samples of old objects | On paper: one sample for each allocation buffer is about five for the growth in question, and it starts on a heap that is nearly full |
| **Pause the candidates, and resume one at a time** | Chosen (`LeakExperiment`). Pausing also stops the leak while the node decides |

**Test.** `FullHeapProcessTest.quarantinesALeakIntoAStaticFieldAndKeepsAnActorThatMakesGarbage`; `AllocationTrackerTest` has the growth patterns that prove nothing.

Its first version failed one of three runs under contention: the node exited at 97%. The trial itself may pass that share, so no node leaves during an experiment.
The live objects are now read from the collector's own figure, because the garbage of a few milliseconds is as large as the tolerance, and on a low heap an
actor waits for the next check after a 32nd of the heap.

It still failed 2 of 17 runs. A log of each measurement showed steps of +256 KiB and then -650 KiB: the serial collector keeps the dead frames of the actor that makes
garbage, and compacts them in every fourth collection. That could hide a leak, or fake one. An experiment now takes the least of four collections, with its candidate paused: when that ran on, 4 of 19 runs failed. The same log showed a trial that missed its
threshold by 1% because the load had fallen, so an undecided one is now extended.

**Cost.** Up to three innocent actors wait for up to six phases of 0.1 to 2 s, and there are up to five more measurements. It happens only on a heap that
still grows while the node refuses new actors.

**Open.** A trial must show 1/64 of the space within 2 s of running and 2 s of backlog. A slower leak, which takes over four minutes to fill a heap, still drains
its node without a loss of state and continues on the next.

## Collectors with two pools (generational Shenandoah and ZGC)

Both pools have a usage threshold, and the monitor took the first, the young one. Their boundary moves, so `LongLivedSpace` takes the whole heap whenever more or
fewer than one pool has a threshold.

## Result

With six runs at once on three cores, `ContainmentProcessTest` and `FullHeapProcessTest` each passed 21 of 21. Under generational Shenandoah on JDK 25, a node
whose heap filled refused new names and kept its actors; generational ZGC was not run.
