# Where the CPU time of a crowded machine goes

Once [routers](machine-routers.md) filled the datagrams, the limit of a machine with 30 nodes on 8 cores was CPU time. All figures are from single runs
on 4 to 40 virtual machines, whose hosts took up to 1.7 cores at times, so small differences mean nothing.

**Wake-ups cost more than requests.** A data loop that wakes finds its caches cold and takes about 200 µs. A machine has 11,000 to 15,000 such wake-ups a second, and
one more request in a batch costs only 6 to 7 µs. So batches become longer with the number of nodes per core (`CrowdingMonitor`).

**Variable-length integers were 11% of the profile**, because their loops mispredict. They are now read and written as one word. Together with the longer batches, this took
the data loops from 24 to 16 µs per request.

**Thirty optimizing compilers are a load of their own.** With default options they still used 3.1 cores after 70 s, and 6,000 requests/s per node failed. With less inlining they
finish during the ramp. A second wave follows the first refusal, which takes branches that were never taken before.

**Equal shares starve the wrong threads.** A router does the work of ten nodes and got the share of one. Loops that are no routers now yield, and so do their compilers.
With a shedder that samples at a fixed rate, this took 40 machines from 5,000 to 7,000 requests/s per node.

| Also tried | Result |
|---|---|
| Only the first compiler | 5.4 cores instead of 4.2 to 4.7 |
| Pinning nodes to cores | No gain |
| Shorter batches | Worse |
| Other limits on uncommon traps | No gain |

**Next.** A warm-up that also refuses, times out and fails over, so that a fault meets compiled code. One process per machine with many nodes' loops would remove the
wake-ups and 29 of the 30 compilations.
