# Crowded machines run without the optimizing compiler

With the [admit share](admit-share.md), the fleet no longer collapsed, but returning machines still lost nodes. Thirty cold JVMs on 8 cores kept a
machine saturated for about 70 s: the optimizing compilers took two cores, and the loops meanwhile ran code that collects profiles. Lower priorities
only moved the stall; see [cold-start](cold-start.md).

`faults-under-load` at 2,300 requests/s per node, on 40 machines. Each is one run, and the builds also differ in how they batch shard steps:

| Compilers | Healthy nodes evicted | Failover of a fifth | A returning machine is saturated for |
|---|---|---|---|
| Both, with less inlining (seed 103) | 1 | 12.8 s | about 70 s |
| `-XX:TieredStopAtLevel=1` (seed 104) | 0 | 5.8 s | about 20 s |

Socket runs now use the first compiler alone where there are over two nodes per core, and the manual recommends the same. The price is about a third more
CPU time for each request, for good. Keeping the promises through a return comes before the highest rate.

This is a compiler option, which the design did not want as the answer. It is not one alone: release 0.1.0 had nothing that slowed a sender. The cause that
remains is that a machine compiles the same code thirty times. Compiled code in the JDK's ahead-of-time cache would end that.
