# Jitter closed the network's admit share (F88)

**Found by** the seed search (74000003009, S7 and P4). Under a lasting jitter of 462 ms, eleven nearly idle nodes refused over 90% of their requests as `overloaded`.

**Cause.** The network's share takes the least of eight round trips, less twice the path's base, for the wait in a queue. Under such jitter that minimum varies by hundreds of milliseconds. Most
values counted as a queue, and the few low ones restarted the 2 s after which a delay counts as the path's length. Refusing did not shorten it, so the share stayed closed.

**Fix.** A queue keeps the order of datagrams. So the longest time by which a datagram was lately overtaken is jitter, and is subtracted for each direction.

**Test.** The schedule in `scenarios/regressions`. With its own seed, 74 requests are refused, against 1,143. Of 20 other seeds, 15 failed before, and none does now. The jitter is too high for the checkers to judge single calls, so those runs are inconclusive.

**Cost.** For 2 s after a reordering, a real queue shows only once it is longer than twice that reordering. A node sees only the reordering of what it receives.
