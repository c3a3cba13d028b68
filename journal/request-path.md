# Shortening the request path

**The goal was missed.** It was 1.5 times the replies per CPU-second of 4a15b17. With ordinary code, the result is 0.75 of that build's
hand-written codecs for Zipf names and 0.94 for uniform ones, which is about what 5c0f94f gives. Latency and idle CPU time did improve, and seven of
the eight prefetch classes are gone.

All timings are from otherwise idle 32-vCPU AMD EPYC virtual machines. Nodes ran on Temurin 25, the simulator on JDK 17. One build's figure differs by half between
minutes, even with the measured period now 10 s instead of 3, so three-node variants ran at the same time on separate cores.
That lowers every absolute figure. Only the figures within one table can be compared.

## What each change gained

Thousand replies per CPU-second, Zipf names, one core per node, medians of four to six runs:

| Variant | Result | Verdict |
|---|---|---|
| 4a15b17 | 573 | |
| Before | 441 | |
| A: the name table holds hash codes, one prefetcher, fast turns pass slower queues | 454 | Not established; kept because it is less code |
| A without prefetching | 397 | The one prefetcher gains 14%, in each of five pairs |
| A with fast turns after 12 datagrams instead of 4 | 445 | Not established |
| A with mailboxes by index, which dirties no card | 451 | Not established. Dropped, because the table leaks unless every ending removes its entry |
| A with the JDK's cipher | 440 | Nothing |
| A with `prefetchw` for allocation; with deeper inlining | 440; 457 | Nothing |
| A with `prefetchw` and a young generation of 10 MB | 385 | A loss |

Two cores per node, medians of four or five runs:

| Build | Zipf | Uniform | p99 at 40,000 requests/s, ms | Idle after that load, % of a core |
|---|---|---|---|---|
| 4a15b17 | 857 | 605 | 0.88 | |
| 9bdd085 | 840 | 680 | 0.91 | 0.87 |
| 5c0f94f | 600 | 583 | 1.41 | 1.47 |
| ce5c025 | 618 | 552 | 0.92 | 0.87 |

ce5c025 also has the admission gate and the output log, which are 0.6% and 0.9% of its profile. These parts of it were not timed alone:

| Change | Evidence |
|---|---|
| An actor's first outlier is discarded, and medium turns follow only their own queue to the workers | Workers and their wake-ups were 2 to 7% of profiles on a busy machine |
| Routes are prefetched | The 32 KB of shard targets missed the cache, at 3.3% of the samples. Their prefetch costs about 2% |
| Batches are lengthened only above two nodes per core | The likely cause of the lower p99 above, which costs a fifth more CPU time at that rate. `sparse` has a p99 of 4.19 ms, against 4.13 for 9bdd085 |
| Placement and the monitor sleep | The idle column above. After `sparse`, a node still uses 0.78% of a core, against 0.64% |

An inbound batch that spans datagrams and senders gave 0.87 to 1.05 of the build before it in five pairs, and was dropped.

`hot` and `busy` are within the range of 5c0f94f in five pairs, except that p99 beside a 50 µs handler is 3.5 ms instead of 3.2. `busy` gives 164,000 replies/s against 167,000.
Recording a kind costs 23% (18 to 30%) with its recorder prefetched; the writer thread is a third of that. The default recording is 0.5% of the saturated profile and 2.2% of the match workload's.

**[Explained later](light-load.md):** `sparse` with 16 requests in flight gives 15,000 to 22,000 replies per CPU-second, against 39,000 for 9bdd085. Single runs with two
actor threads, and with the compiler at normal priority, gave the same.

## Where the time goes

| Part of the saturated profile | Share |
|---|---|
| Cipher, copies to native memory and kernel | 15% |
| Prefetching: name table, records, keys, actors, pending requests and routes | 13% |
| Routing, admission and encoding of envelopes and replies | 11% |
| The benchmark's generator and checker, with `getRef` | 10% |
| Derived codecs | 8% |
| Parsing and delivery | 8% |
| Scheduler, with its clock reading | 8% |
| Collector; compilers; link layer | 5% each |

A request allocates 1.1 KB, of which the benchmark's own objects are 0.5 KB. Allocation costs about 90 ns per KB here, and a clock reading 30 ns.
The cipher, the kernel, the generator and the codecs are a third of the time, so a runtime that cost nothing would reach 2.2 times the baseline.
1.5 times needs three quarters of all the rest removed.

I expected the scheduler to be the loss against 4a15b17. It is a third of it. By this profile, running an idle actor straight from the inbound
batch would save 3 to 4% and add a second path, so it was not built. Next I would try payloads as slices of shared buffers (4%), one object for a call
and its request (2%), and a cipher that works in the socket's buffer (3%). These are estimates.

## The match workload

On 12 nodes a message takes about 4 µs, on cold caches: 13% in the route and name tables, 12% in sleeping and waking, 17% in the random requests beside it and their links,
15% in other threads, 11% in the workload, 9% in the scheduler and 8% in codecs. No part can halve it. Default inlining gave 8% in one pair.

`scenarios/matches.yaml` on sockets, with 120 nodes, 300,000 actors and a ramp of 55 s, showed a collapse. Remote match traffic made nodes shed, and a shedding node refused
the moves that make that traffic local. Such moves now ignore shedding. No automated test covers this yet.

| Build | Runs | Handled | On one node | Cores | Lateness p99, ms | Move pause p99, ms |
|---|---|---|---|---|---|---|
| 5c0f94f | 3 | 100% | 98.5% | 21 to 22 | 6 to 10 | 45 to 67 |
| Before the fix | 4 | 48 to 60% | 13 to 18% | 32 | Unbounded | 5,600 to 27,000 |
| The same, with the compiler at normal priority | 1 | 61% | 20% | 32 | Unbounded | 10,900 |
| That, and moves ignore shedding | 2 | 100% | 98.5% | 24 | 4.4 to 4.5 | 30 to 31 |
| 52fa893: the fix, with the first compiler alone | 2 | 99.2 to 99.8% | 98.6% | 32 | 220 to 510 | 560 |

So this load no longer fits the machine without the optimizing compiler. The last build's second run violated S10: it dropped three messages as `unavailable` during the ramp, without a fault.
One run of the row above it had six violations, whose kind was not recorded.

## The simulator

Wall seconds on 32 threads for 1,200 nodes with 1.2 million actors:

| Build | 240 s of the incident hour, without faults | 0.4 s of the full load |
|---|---|---|
| 9bdd085 | 12.3, 11.7, 12.8 | |
| All prefetchers | 39.5, 27.2, 25.7 | 25.5, 18.2, 19.3 |
| Only that of each loop's fixed objects | 27.0, 26.6, 17.2 | 19.5, 15.1, 20.7 |
| None | 20.2, 30.6, 25.1 | 21.8, 18.3, 19.1 |

So they were deleted. A later build took 20 to 33 s, against 8.3 to 9.5 s. It sends 70,000 datagrams a second instead of 52,000. About 13,000 of the further ones
arise because a hot node on a quiet machine uses routers, and 4,500 because placement surveys an imbalance that one hot actor causes.
I suspect that the rest is long events, such as a donor's search and the output log's scans: a window has about one event per thread, and waits for its longest.
