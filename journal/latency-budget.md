# The batch as the unit of work, and a latency budget

**Problem.** The main figure, replies per CPU-second at p99 <= 5 ms in an open loop, had no benchmark. The goals were twice 487b573f, and 1.9 times at
40,000 requests/s per node. **The first was missed, with 1.2 to 1.8 times. The second was met.** [Performance](../docs/performance.md#one-machine) has the runs.
4275f405, the start of this work, was as fast as 487b573f (563 and 460 thousand against 534 and 553, one run each).

## Each change

Two clusters of one build differed by up to 4% on the Xeon, and by about 10% on a contended EPYC, so only the large gains are established.
Clusters stayed up and took turns on the same six cores. Saturated, with Zipf names, unless a row says otherwise.

| Change | Xeon | Contended EPYC: Zipf; uniform |
|---|---|---|
| The interval is `node.batch_interval` times the loop's idle share, at 40,000 requests/s | 2.0 times (in its first form) | 1.65 times |
| The same, saturated | 1% | −5%; −9% |
| A cheap turn discards any estimate that would use a worker, once in 64 turns | Workers and mailboxes fell from 7% of the profile to 2% | 2%; 0% |
| A link remembers that it is clear, and messages are encoded into its queue | 8% | 11%; 13% |
| The node's requests leave from the encoder's buffer, and a batch looks up each record once | −3% | 2%; 0% |
| A turn's first reply stays in the encoder's buffer | −1% | −10%; −13% |
| The four rows above together, in 40 paired turns | 11%, 15% | |
| One cached thread state for the codecs, and no second scan of names | | 9%; 6% |
| The output log caches its members during a pass | | 8%; 12% |
| Jumbo datagrams, at an MTU of 9,000 on loopback | | −1%; −9%. No gain was established here; [later runs](direct-turns.md#not-adopted) show one |
| Medium handlers stay on their loop while every core has one: 20 µs on 8 cores | | From 74% of the limit to 81%, on an idle EPYC, together with the callers' addresses below |

The last three rows of −10, 9 and 8% are implausible one by one, and more likely show how much JVMs differ. Together they are 5% and 3%.
All changes together gave 656 and 696 thousand saturated on an idle EPYC, against 511 and 495 for 487b573f.

## The interval

A call waits for three loops, so each gets a third of 4.2 ms. The first form, the maximum divided by one plus the busy share, held 5 ms only up to half of the capacity,
because a collection's backlog drains in proportion to the idle share. Calls through routers or backups wait for five to seven loops, so those keep the
former interval, which ends with a full datagram. So do callers whose throughput falls by a fifth.

| On an idle EPYC, in the first form; two runs | 487b573f | After |
|---|---|---|
| p99 at 200 requests/s per node, ms | 1.1, 1.1 | 1.0, 1.0 |
| At 2,000 | 3.8, 3.9 | 3.8, 3.7 |
| At 10,000 | 2.5, 2.5 | **3.8, 3.7** |
| Thousand replies/s with 64 requests in flight per node | 522, 523 | **233**, 669 |

I did not find the cause of that 233. The p99 of replicated ticks has no benchmark, and was not measured. They took 66 CPU µs in one run.

## The roofline

A saturated request took about 1.5 µs on the Xeon, in roughly 6,000 instructions by my estimate, spread over 70 KB of code. After the first five changes:

| Part | Share |
|---|---|
| Cipher, kernel and their copies | 16% |
| Cache misses on actors, requests and the checker, at about eight in parallel | 14% |
| Codecs, `getRef` and the handler | 17% |
| Compilers, collector and workers | 10% |
| Routing, hosting and links | 43% |

So a runtime that cost nothing would give about twice the saturated figure of 4275f405.

## Not kept, or not built

| Attempt | Result |
|---|---|
| 1 KB more garbage per request, as a measure of what less would gain | 5% |
| Longer allocation prefetching | 4 to 5% twice on the Xeon, −5 to 1% on the EPYC |
| The JDK's cipher; more inlining; compact headers; a young generation of 8 or 128 MB | Within the noise, or worse |
| Running actors straight from the datagram, without envelopes | Not built. I estimate 14%, for a second path that must spill whenever order, a takeover or a deferred reply needs the first |
| References that remember their route | Not built. Ordinary code makes a reference for each call, so the route is checked per shard instead |
| Turning off each overload mechanism in turn | Not done |

## Several cores

All nodes of the `scale` case had the address 127.0.0.1, so a caller with one core took its host for crowded and batched for 3 ms. That, and not the collector,
was the p99 of 6 to 9 ms in [node-cores](node-cores.md). Before that was fixed, 8 cores gave these figures on an idle EPYC, in one run each:

| Collector | Million replies/s at 0 µs; 2 µs | p99 at a third of that, ms |
|---|---|---|
| G1 | 4.3; 1.8 | 8.6; 7.3 |
| Parallel | 4.6; 2.1 | 8.0; 7.1 |
| Serial | 4.0; 1.9 | 7.8; 7.0 |
| ZGC | 1.3; 0.7, and some requests failed | 7.1; 9.0 |

The longest pauses were 58 and 40 ms with G1, and 140 and 110 ms with the parallel collector, on 8 and 16 cores. G1 stays, and has a p99 of 3.4 to 5.1 ms since the fix.

## The start

From JDK 25 on, the class archive is an ahead-of-time cache with the profiles of a generic training run. It brought the first load 1 s sooner, and left a tenth or less
of the requests unanswered. It did not shorten the time until p99 <= 5 ms. It was not compared with the static archive.

## Jumbo datagrams

Six ordinary segments share a datagram, so a retransmission needs no splitting. A probe would also pass in IP fragments, so both ends first ask the kernel for the route's MTU.

## Each call

One run of `benchmarks/run operations` on a loaded Xeon, in CPU µs of all nodes:

| | 32 B | 1 KiB | 32 KiB | 1 MiB |
|---|---|---|---|---|
| `tell`, local; remote | 0.5; 2.3 | 0.8; 6.8 | 12; 325 | 645; 4,670 |
| `ask`, local; remote | 0.7; 3.6 | 1.3; 7.4 | 13; 144 | 549; 4,650 |

A remote byte costs 4.4 ns, which is the largest gap, and is open.

## Contended machines

In two further series the host withheld up to half of the CPU time. No rate met 5 ms in two of three runs of each release. At 40,000 requests/s they gave 176, 171 and 187 thousand against 131, 106 and 133,
and saturated 350, 416 and 412 against 394, 382 and 342. Eight cores gave 1.2 to 2.6 million replies/s, and a member among 1,200 peers took 24 to 30 µs and answered as few as 78%.
