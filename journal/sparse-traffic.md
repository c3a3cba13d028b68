# Sparse traffic

## Problem

Sixty nodes at 33 requests/s per pair spent 77 µs on a request, and a fleet of 1,200 at 500 requests/s per node spent
320 µs with C1 alone and 215 µs with C2. A saturated node needs 2 µs.

All figures here are from a busy machine, where the same run varied by a factor of two within minutes. So the variants
ran at the same time, as separate clusters on the same eight cores, and only ratios within one table mean anything.

## Where the time went

Twenty processes with C1 alone at 500 requests/s each, with `link.lazy_ack_delay=5ms` so that acks find no carrier,
reproduced the fleet: 2.6 datagrams, 2.6 wake-ups and 460 µs per request. `perf` with kernel stacks:

| Part | Share |
|---|---|
| Kernel: `sendmmsg` with loopback delivery and waking the receiver | 13% |
| Kernel: sleeping and being scheduled | 12% |
| Kernel: the rest | 6% |
| The JDK's AES-GCM, which has no intrinsics under C1 | 15% |
| The protocol | 15% |
| JNA and libc | 6% |
| The interpreter | 5% |
| Collector and compiler | 2% |

I expected a hot spot. There was none: `ArrayList.size` cost as much as `DataLoop.poll`. Every method costs about one
miss in the instruction cache or the branch predictor, because a wake-up finds them cold. The cost is therefore the number
of wake-ups times the amount of code that one touches. The code cache was already on huge pages.

## Changes

CPU microseconds of the data thread per request, in two consecutive periods of 5 s.

| Six nodes, C1 alone, 500 requests/s each | Wake-ups/s | µs | Gain by itself |
|---|---|---|---|
| Before | 1,540 | 300, 266 | |
| Batching from 1.25 wake-ups per interval of 1.5 ms | 670 | 175, 149 | 43% |
| And OpenSSL | 665 | 152, 127 | 14% |
| And three times C1's inlining limits | 668 | 147, 122 | 4%, but 10 MB and more compilation; not taken |

| Four nodes, C2, 2,000 requests/s each | Wake-ups/s | µs | p99 |
|---|---|---|---|
| Before | 1,210 | 36.9, 39.8 | 2.9 ms |
| The new policy and OpenSSL, 1 ms | 1,010 | 33.1, 33.5 | 2.9 ms |
| The same, 1.5 ms | 705 | 26.6, 26.9 | 4.2 ms |
| The same with the JDK's cipher | 695 | 24.5, 25.4 | 4.2 ms |

With so few peers, a longer interval also merges datagrams, which a fleet's does not.

**The threshold.** The old policy batched from two datagrams per millisecond, and a fleet's node receives 1.4. It ignored
that timers for requests and acks nearly double the wake-ups. The policy now counts iterations. Timers alone do not start
batching, since the ticks of an otherwise quiet node would be late for little gain.

My first version only lengthened the epochs, so that each has 64 datagrams. It batched 50 to 80% of the time: a pause in
the traffic looked like a caller that waits for its replies, and turned batching off for a cycle of 3 s. Now the time without
batching is at most 1 s, and it ends at once if the traffic stays low, which shows that batching was not the cause.

**The interval.** A request waits for three wake-ups at worst: its timer, the host and the caller. So p99 is a little over
three intervals, and was 4.2 to 5.3 ms at 1.5 ms. The default is 1.4 ms. The shortest interval stays at 250 µs, so the
latency at 40,000 requests/s is unchanged.

**The loop's body** was interpreted for its first 60,000 iterations, which is over a minute here. It is a method now. That
went in with the threshold and was not measured apart.

## Sixty nodes, before and after

`benchmarks/run sparse --systems kinetra` ran on 62730a2 and e5aab25 alternately, three times each, with Temurin 25.0.3 and
OpenSSL 3.0.19 on a virtual machine with 32 AMD EPYC cores and no other work. The 26 commits between them include the new batch
policy, OpenSSL, the native control socket and prefetching, so this is their joint effect. Runs are in order, with the median in
bold. A difference counts only if the median after lies outside the range before.

| Figure | Before | After | Ratio of medians | Outside the range |
|---|---|---|---|---|
| 33 requests/s per pair: replies per CPU-second | 13,800, **14,500**, 15,500 | **19,500**, 19,300, 21,800 | 1.34 | Yes |
| The same: p99, ms | 26.5, **6.14**, 3.26 | **4.29**, 4.35, 4.19 | 0.70 | No |
| 16 in flight per node: replies per CPU-second | 3,140, **26,600**, 36,300 | **37,400**, 38,500, 34,700 | 1.41 | Barely |
| Idle node afterwards: % of a core | **0.776**, 0.681, 0.818 | 0.599, 0.682, **0.609** | 0.78 | Yes |
| Idle node afterwards: most resident MB | **170**, 170, 180 | 173, 180, **178** | 1.05 | No |
| Steal time of the whole run, summed over the cores, s | 807, **243**, 121 | 140, **138**, 94 | | |

At 33 requests/s per pair, every run answered all of its 118,000 to 119,000 requests a second, and a request fell from 69 to 51 µs.
Other tenants of the host disturbed the first two runs before the change, which probably explains their p99 and their figures with 16 in
flight. In the third pair, with similar steal time, the sparse gain is 1.41, there is no gain with 16 in flight (0.96), and p99
**rises** from 3.3 to 4.2 ms, as the longer batching interval predicts.

## The cipher

CPU microseconds to encrypt and decrypt in a hot loop (`benchmarks/run roofline`):

| | JDK 25: 200 B | 1,444 B | JDK 17: 200 B | 1,444 B |
|---|---|---|---|---|
| The JDK's, with C2 | 0.72 | 1.01 | 0.76 | 2.23 |
| OpenSSL 3.0 through JNA | 2.25 | 2.43 | 1.67 | 2.26 |
| OpenSSL 3.0 through the foreign function API | 0.56 | 1.22 | | |

OpenSSL needs four calls per datagram, and I had underestimated JNA: about 0.15 µs a call. On JDK 22 and later the cipher
and the socket now use the foreign function API, through reflection. With cold caches that gains only about 3% over JNA.

This is a trade-off. OpenSSL wins 14% before or without C2, and its code is shared by all processes of a machine. Against fully
compiled JDK code it loses up to 8% in the second table, and about 4% on a saturated node. It is the default because a node
with sparse traffic takes minutes to reach C2, and because deploys and failures, when CPU time is short, run on new processes.
`node.native_cipher=false` selects the JDK's.

**On a saturated node.** 13639a9 was timed against its parent, alternately, with `benchmarks/run saturated --systems kinetra
--repeats 1` and Temurin 25.0.3, on a virtual machine with 32 AMD EPYC cores, no other work and under 0.2 s of steal time a run.
Besides adding OpenSSL, that commit calls the socket through the foreign function API and adjusts the batch policy. Runs are in
order, with the median in bold:

| Figure | Before | After | Ratio of medians | Outside the range before |
|---|---|---|---|---|
| Zipf: thousand replies per CPU-second | 784, 917, **873** | **956**, 983, 911 | 1.10 | Yes |
| Zipf: million replies per second | 2.25, 2.62, **2.55** | **2.74**, 2.85, 2.50 | 1.07 | Yes |
| Uniform: thousand replies per CPU-second | 551, **660**, 662 | 621, 694, **632** | 0.96 | No |

These runs show no loss beyond the noise, and cannot resolve one of 4%. The Zipf gain is weak evidence: it is smaller than the
spread of the runs before, and uniform names do not share it.

One context per direction expands the sender's key for each datagram. A context per peer would save that, but it is over 1 KB
of cold native memory for each of 1,200 peers, and a forged header could allocate one. It was not built.

## Compiler options

Process CPU microseconds per request in three periods of 15 s after the start, with four nodes at 1,000 requests/s each:

| Options | 1st | 2nd | 3rd | Resident |
|---|---|---|---|---|
| Defaults | 153 | 89 | 71 | 165 MB |
| `-XX:MaxInlineLevel=5 -XX:InlineSmallCode=1000` | 144 | 84 | 72 | 159 MB |
| `-XX:TieredStopAtLevel=1` | 91 | 91 | 81 | 137 MB |

Less inlining saves little and cost a saturated node 0 to 20%, so the defaults stay. With OpenSSL, C1 alone is the cheapest
for about two minutes of sparse traffic, by extrapolation.

## The limit

The roofline of 11 µs per request comes from a loop that never sleeps. `PacedSockets` sends the sparse case's datagrams at
its pace, with no cipher and no protocol, and one took 9.7 µs in place of 3.8. Bare sockets thus reach about half of that
roofline on this virtual machine, and 60% cannot be had with one socket per node and a p99 of 5 ms. After the changes, the
kernel has 52% of the data thread's time with C2, the cipher 10% and all Java code 27%.

## Not built: acks that wait for seconds

At 0.4 requests/s per pair, the ack of a reply finds no carrier within 200 ms, which is 0.8 of a fleet's 2.8 datagrams per
request. A reply that is alone in its queue could safely wait 3 s, which would leave 0.1. But every release of a name fences
all links, once a second on each node, and a fence turns a waiting ack into a probe and an ack. That comes to 1.2 datagrams
on paper, and a view change would probe over five times as many links. It needs a fence for one actor's output first.
