# The request path without mailboxes

[The first attempt](request-path.md) only tuned, because its profile was flat. This one assumed that a flat profile hides the cost of 1.1 KB of
garbage per request, and that many small steps add up. **The first assumption was wrong, and the steps add up to about a tenth.** The goals were missed again.

## Results

70b7ec6e ran `benchmarks/run saturated --cores 6` at the same time as 4a15b17, six times. Both now warm up for 15 s longer, which favours 70b7ec6e, since its compilers finish later.

| Thousand replies per CPU-second | 4a15b17 | 70b7ec6e | Ratio of medians |
|---|---|---|---|
| Zipf | 550, 530, 479, 532, 550, 555 | 436, 435, 484, 475, 613, 594 | 0.89 |
| Uniform | 411, 415, 386, 412, 363, 482 | 464, 453, 473, 471, 434, 575 | 1.14 |

The ratio depends on the host: other series of nearly this code gave 0.65 to 0.89 with Zipf names. Against the commit before this work, three paired rounds gave 3, 14 and 11% more
with Zipf names, and 6, 11 and 10% with uniform ones. With the first compiler alone, two copies gave 14% more and 8% less.

In five pairs with 5c0f94f, on a host with much steal time, no median p99 of `hot` was higher by more than 5%, and `busy` gave 106,000 replies/s against 84,000.

`./kinetra run scenarios/matches.yaml --transport sockets --trace-datagrams none --set cluster.nodes=120 --set workload.actors=300000 --set workload.ramp=55s --set duration=80s`, on 32 cores, in order:

| Build | Cores | Handled | Lateness p99, ms | Move pause p99, ms | Verdict |
|---|---|---|---|---|---|
| 70b7ec6e | 25.1 | 100% | 5.1 | 33 | **1 violation** |
| 5c0f94f | 21.4 | 100% | 3.7 | | Pass |
| 70b7ec6e | 28.4 | 98.1% | Unbounded | 605 | **13 violations** |
| 5c0f94f | 24.7 | 100% | 4.4 | | Inconclusive |

**The kinds of the violations were not recorded, and their cause is open.** No accepted one-way message was dropped or lost. 5c0f94f checks neither S9 nor S10, and keeps no ledger of messages.

## Measuring

One build's figure varies by a factor of two within minutes on these virtual machines (AMD EPYC, Temurin 25), so variants were compared in three paired ways:

| Method | What it is | Difference between copies of one build |
|---|---|---|
| Sockets | The clusters of `saturated` all stay up, and take turns of one second on the same six cores | Up to 7% |
| One thread | Three data loops in one thread, without sockets and cipher. Six JVMs take turns of 50 ms on one core | About 4% |
| Matches | Three clusters of six nodes run `scenarios/matches.yaml` at once on eight cores, with the options of crowded machines | Not measured; pairs agree within 2% |

One thread overstates gains: it showed 18% for changes that gave 6% with sockets and Zipf names. I could not explain all of that difference.

## What each change gained

With sockets, against the row above; the medians of two rounds of four copies:

| Change | Zipf | Uniform |
|---|---|---|
| The inputs of idle fast actors share a batch, without mailboxes (d7abb7eb) | 0 to 1% | 4 to 7% |
| One object for a call, its request and its result (2be4e2da), and an inbound batch across datagrams (dda258e2) | 6 to 8% | 4 to 11% |
| Arrays in place of linked queues, no clock reading for a serial `tell`, less work per turn (ff49746b, 52e12972) | Nothing | Nothing |
| Prefetching routes and a tick's targets, and a sparser ring of requests | Nothing | About 5% |

A single earlier run gave the second row's two commits 3% and 0% with Zipf names, and 1% and 3% with uniform ones. The last row was measured together with the adaptive cipher below.

On matches, the first three rows together saved 0.5 to 1.7% of the CPU time, and the last a further 1.4 to 4.6%, in each of five rounds.

## What was dropped

| Attempt | Result |
|---|---|
| A pool for the four payload arrays of a request | 870 bytes per request instead of 1,120, and 5% *slower* in one thread. A ring of arrays without any bookkeeping gave 2 and 10% with sockets |
| No clock reading and no compare-and-set after a handler, as a bound on one of each per batch | 4% and 3% in one thread. With sockets, −4 to 18% in single runs, and about 3% over four copies |
| A cipher that times the JDK's against OpenSSL's for each busy session | The JDK's is 7.6% of a profile and OpenSSL's 10.9%, but the trials and their compilation cost as much in the first minute |
| Prefetching each actor's last target, and not only those of ticks | 0.5 to 2% on matches, for 20 lines |
| Short cuts for numbers of two and three bytes | 2% in one form, nothing in another |
| More inlining, none across stages, no loop unrolling, AVX2, compact headers, other allocation prefetching | Nothing. C2's log shows no inlining limit on the hot path that matters |
| A young generation of 6 MB | 13% slower, because a collection costs 1.4 ms whatever survives |

Two parts of the design were therefore not built:

- **One clock reading per batch.** The reading after each handler is also what names a slow actor, and what stops the next handler after a pause. One turn for several actors
  would let a stuck handler hold the others. That weakens S8 for about 3%.
- **Payloads as slices of shared buffers, and a cipher in the socket's buffer.** All array copies together, the application's included, are 4% of the profile, and the pool showed that the garbage itself costs little.
  A slice would have to be copied wherever a message waits, and one omission would deliver wrong bytes.

## Why the baseline stays ahead with Zipf names

4a15b17 waits for cache misses for about half of its time, so it is 1.4 times as fast with Zipf names as with uniform ones. This build overlaps its misses, and is equally fast with both.
What remains is instructions, in about sixty places:

| Part of the saturated profile, at about 1.5 µs per request | Share |
|---|---|
| Cipher and kernel | 17% |
| Prefetching, of about 14 cache lines | 12% |
| Routing, admission and encoding of envelopes and replies | 11% |
| The benchmark's generator, checker and handler, with `getRef` | 11% |
| Parsing and delivery | 8% |
| Derived codecs | 8% |
| Turns, with their clock reading and statistics | 6% |
| Link layer; collector; compilers | 4%; 3%; 3% |

The cipher, the kernel, the benchmark and the codecs are 36%, or 0.55 µs. So a runtime that cost nothing would reach twice the baseline, and 1.5 times needs four fifths of the rest removed.
Parity needs about 40% of it. I see no single step for that. Next I would send a batch of messages to one host as one record, with one header, one admission, one output log entry and one
validation; and use datagrams above 1,400 bytes where the path allows, since a datagram holds only nine requests.

## The match workload

A message takes 3.5 to 5 µs, of which the local path is a third. Approximate shares for 30 nodes on eight cores, before the prefetching of a tick's targets:

| Part | Share |
|---|---|
| The random requests beside the matches, most of which are redirected, with their links and sockets | 25% |
| The workload's own code, mostly cache misses on its actors and references | 18% |
| Route and name tables | 12% |
| Other threads | 11% |
| Codecs | 8% |
| Sleeping and waking | 6% |

With the options of crowded machines, a derived codec allocates each record through a native call, for about 2%. I suspect `-XX:PerMethodTrapLimit=0`.
Next I would let a reference remember its local actor, which skips both tables, and spare first requests their redirect.
