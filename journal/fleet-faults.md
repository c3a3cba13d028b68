# What the busy fleet showed

These faults appeared only on 40 real machines. The simulator has no scheduler, no compiler and no file locks.

| Symptom | Cause | Change |
|---|---|---|
| Ten restarted nodes were evicted before they served anything | Their loops yielded to their neighbours' starts, queued for the locks of each other's ring files, and filled their turns with their own requests | A new loop does not yield. A ring's owner allocates it. A long turn limits the node's own requests |
| A cold JVM stood still for 2.3 s | A safepoint waited for a compiler at nice 19 | Nice 8 |
| A returning machine was saturated for 70 s | Thirty optimizing compilers | [The first compiler alone](fleet-first-compiler.md) |
| 13% of requests were redirected without any fault | Placement moved actors off machines whose routers were behind. Each redirect then passed through those routers | Only a node that sheds itself is relieved |
| 12% of requests were redirected after a lost fifth | Probably the same mistake: for two seconds, primaries behind slow routers had the lost names start elsewhere | Only a primary that sheds itself does so |
| Requests ended 3.1 s after their start, on the small side of a split | One turn woke the control loop for each stalled link, and each wake-up can cost a yielding thread its time slice | One wake-up for a turn's commands |

Twice, a mechanism answered slowness with more work, although it was written to end just that. Both read the signal of the machine where only the node's applies.
