# The compilers of crowded machines

They run with both compilers and less inlining, as in 0.1.0. The first compiler alone was tried as the default, and withdrawn.

## The first compiler alone

With the [admit share](admit-share.md), the fleet no longer collapsed, but returning machines still lost nodes. Thirty cold JVMs on 8 cores kept a
machine saturated for about 70 s: the optimizing compilers took two cores, and the loops meanwhile ran code that collects profiles. Lower priorities
only moved the stall; see [cold-start](cold-start.md).

`faults-under-load` at 2,300 requests/s per node, on 40 machines. Each is one run, and the builds also differ in how they batch shard steps:

| Compilers | Healthy nodes evicted | Failover of a fifth | A returning machine is saturated for |
|---|---|---|---|
| Both, with less inlining (seed 103) | 1 | 12.8 s | about 70 s |
| `-XX:TieredStopAtLevel=1` (seed 104) | 0 | 5.8 s | about 20 s |

So socket runs used it where there are over two nodes per core. I took its price to be a third more CPU time. But the match workload then no longer fitted its
machines, and the survivors of a split had no idle time left for the return.

## What it really costs

Ten machines with five sets of options, in one run at 3,400 requests/s per node. The machines' own speeds differ by a factor of 1.9, which had hidden the price.
So each figure is the data loops' CPU time relative to the same machine's in a second run with equal options, scaled to the first row:

| Options | Two machines each |
|---|---|
| Both compilers with less inlining (chosen) | 1.0, 1.0 |
| That, with little profiled code at a time (`Tier3DelayOn=0`, rare notifications) | 1.2, 1.2 |
| That of the first row, with eight times the thresholds and no branch profile | 1.35, 1.4 |
| Still less inlining, and four times the thresholds | 1.35, 1.4 |
| The first compiler alone | 1.8, 2.3 |

No variant saved more than about a third of the optimizing compiler's 70 to 100 core-seconds for each machine.

The evictions stayed away in twelve shorter runs, but [returned in two of three full ones](fleet-faults.md). A returning machine has no idle time for 50 to 80 s.

`PerMethodTrapLimit=0` seems to turn off some intrinsics too: a derived codec then allocates each record through a native call.
