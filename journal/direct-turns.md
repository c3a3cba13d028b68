# Running actors straight from the batch

**Problem.** The main figure was 1.2 to 1.3 times that of 487b573f on an idle machine, and the target is twice. [The last attempt](latency-budget.md) had left one design unbuilt:
run idle actors straight from the datagram, and admit them and check the lease once for each batch. **It is built now, gains about 5%, and the target is missed again.**
[Performance](../docs/performance.md#one-machine) has the runs: 1.25 to 1.55 times with Zipf names, and 1.07 to 1.33 with uniform ones. Saturated, it has 0.76 and 0.95 of the medians of 4a15b17.

## Where a request's time goes

Three nodes with two cores each on an idle AMD EPYC, JDK 25, MTU 1,500, Zipf names, 350,000 requests/s per node in an open loop. Each node is both caller and host, and a third of its requests stay local.
The whole process's CPU time per reply is divided by async-profiler's samples (`cpu-clock` with kernel stacks), each of which counts for its innermost layer. Bytes are sampled allocations.
The machine's speed changed by a fifth between runs, so compare shares. These virtual machines have no hardware counters, so cache misses appear only as time.

| Layer | Before, ns; two runs | After direct turns, ns | Bytes before; after | Limit, ns |
|---|---|---|---|---|
| The benchmark's generator, handler and checker | 183, 151 | 180, 156 | 111; 109 | 120 |
| Caller: `getRef` | 58, 34 | 42, 39 | 126; 119 | In the row above |
| Caller: route, admit and queue a request | 172, 223 | 176, 171 | 145; 153 to 201 | |
| Caller: take a reply, and run its callback | 101, 77 | 98, 84 | 127; 115 | |
| Host: parse | 81, 61 | 73, 65 | 136; 141 | |
| Host: admit, schedule, read the clock and account | 246, 173 | 170, 164 | 43; 42 | |
| Host: queue and log the reply | 83, 65 | 85, 71 | 9; 11 | |
| Both: prefetching, which is cache misses | 171, 125 | 164, 137 | | 50 |
| Both: derived codecs | 250, 155 | 192, 159 | 160; 161 | |
| Both: links, socket buffers and the loop | 152, 127 | 152, 144 | 3; 3 | |
| Cipher | 281, 187 | 246, 209 | 2; 2 | 160 |
| Kernel | 237, 180 | 218, 194 | | 60 |
| Collector | 29, 26 | 27, 23 | | |
| Compilers, 30 s after the load began | 40, 189 | 37, 106 | | |
| Other threads | 52, 36 | 46, 38 | | |
| **Total** | **2,135, 1,808** | **1,905, 1,760** | **864; 857 to 906** | **390** |
| Median latency; slowest 1%, ms | 1.1, 1.2; 3.7, 3.2 | 1.2, 1.2; 3.2, 3.1 | | |

In a third run the machine was too slow for this rate. A reply took 2,580 ns before and 2,387 after, with a p99 of 236 and 74 ms.

**The limit** counts only what no runtime avoids, and was measured earlier on such a machine with a minimal prototype: 117 bytes encrypted and decrypted at 1.4 GB/s, 0.083 datagrams with
segmentation offload, misses that overlap, and the benchmark's own code. That prototype, which has no retransmission, timeouts, admission, leases or moves, took 546 ns within 5 ms, at a million requests/s.

**The loops** compute for about 60% of the time, and otherwise sleep until their batch interval ends. Nothing waits for a disk. A typical request spends its 1.2 ms in three such intervals.
I did not trace the slowest 1%. A young collection takes 1 to 2 ms, and a larger young generation lowered the p99, so I suspect those.

## The design

`DirectTurns` takes a message if its actor has no mailbox and no equally fast actor waits. Consecutive messages from one member to one run queue share their admission. `BriefTurns` then completes
up to 64 such turns together, after one check of the lease, and sends their replies in one loop. Any other message, turn or output first completes those, and then takes the general path.

## Each change

Two clusters of different builds stayed up and took seven turns of 0.5 s on the same idle cores. The figures are the median of six such pairs, and their range.

| Change | Gain |
|---|---|
| Direct turns: Zipf; uniform; saturated | 5% (−7 to 16); 6% (−3 to 12); 4% (−2 to 20) |
| The same, as the host's time relative to the unchanged layers | From 0.48 to 0.41 to 0.43, or 2% of a request. On a loaded Xeon, from 0.55 to 0.37 |
| OpenSSL's provider functions in place of EVP; best of 40 loops on the Xeon | 160 to 320 ns of 550 to 1,140 for each encryption. That is about 2% of a request, by my count |
| All of these among 1,200 peers (`fleet`), in three alternating runs | 21.3, 23.9 and 26.7 µs per reply before; 18.6, 22.3 and 22.6 after. The ranges overlap |
| A table of admit shares | The power took 22 ns per request in the overloaded run. Not timed afterwards |

I expected 10% of direct turns. A fast actor's message had already skipped the mailbox, so only a ring, a second admission and scattered accounting were left to remove.

## Not adopted

Variants ran at the same time on separate cores, three times, at 30 to 90% of their capacity.

| Variant | Result |
|---|---|
| The interval times 1 − busy², not 1 − busy | About 5%, for a median of 1.9 ms in place of 1.3, and a p99 of 4.3 to 4.7 ms in quiet runs. That leaves no slack |
| Times 1 − busy / 2 | No more, and the p99 often exceeded 5 ms |
| A young generation of 128 MB | About 3% (0 to 14), and mostly a lower p99, for 90 MB more |
| The JDK's cipher | No gain |
| Deleting jumbo datagrams, which [had shown no gain](latency-budget.md) on a contended machine | At an MTU of 9,000 they gain 12, 7 and 5% saturated, and 11, 6 and 6% at half the capacity. They stay |

These three were not built. Their bounds are from the Xeon's profile, in which a request took 1,400 ns:

| Idea | Bound |
|---|---|
| Envelopes and payload copies only for messages that wait | 25 ns, and a quarter of the garbage. The name's hash and the fields must still be read |
| A remembered route | 40 ns. Ordinary code makes a reference for each call, so it would gain nothing |
| One entry in the output log for each batch | 13 ns. Without the actor's id, every move would wait for all members that lack an acknowledgement |

## What stands in the way

Twice 487b573f is about 1,120 ns per reply on this machine. The benchmark, `getRef`, codecs, cipher, kernel, cache misses, collector, compilers and other threads take 1,060 to 1,150 ns by themselves.
So the target needs routing, hosting and links, now 700 to 750 ns, to cost nothing. In them no method has more than 2% of the samples. Reaching it needs several of the other rows to shrink too:
a current OpenSSL, fewer wake-ups for more latency, and an actor in fewer cache lines.
