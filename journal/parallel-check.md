# Checking a stored trace on all cores

The checkers ran in parallel, but one thread decompressed every stream and merged them through one heap. The figures are single runs
on a trace of 143 million events (3.9 GB), with the index, on 32 cores of which other work used about 20.

| Reader | Wall time | CPU time |
|---|---|---|
| One heap | 63 s | 137 s |
| Groups of streams route a slice of time to the partitions, and each partition merges its share | 17 s | 165 s |
| The same with reused buffers, and frequent events removed in parallel before the index sees them | 16 s | 118 s |

Gaps and other machines' processes are inferred from a few event types, so only those still pass through one thread.

With actors that passivate, one schedule took 289 s for its runs: each start walked all of the name's remembered activations, and a fault in the product
started one name 3,000 times a second. Skipping ended activations brought one run of it to 12 s.
