# What a replicated change costs

**Targets.** A confirmed tick takes at most a sixth of the CPU time of `persist`. Requests on states of 100 bytes and of 4 KiB reach twice Hazelcast's figure per CPU-second
at a p99 of 5 ms. [Performance](../docs/performance.md#replicated-actors) has the present runs. [Waiting for both acks](replica-copies.md#first-ack-against-both-acks) has its own entry.

## Where a tick's time goes

The case `ticks` has 3,000 ticks a second on each of three nodes. These are async-profiler's shares of one node, times the CPU time of that run, on a busy Xeon with JDK 25.

| CPU µs per tick | Before | After | The limit, and how it is counted |
|---|---|---|---|
| Sleeping and waking | 11.3 | 6.1 | 4.6 for these three rows: 714 wake-ups a second with two datagrams each, at the [9.7 µs](sparse-traffic.md#the-limit) of bare sockets |
| Sending, with the loopback's delivery | 8.0 | 3.9 | |
| Receiving | 3.2 | 1.5 | |
| Cipher | 5.3 | 3.6 | 0.6: those datagrams at 1.2 µs |
| The actor's two turns, with the application's 1.5 | 7.3 | 5.0 | 2.4 for these three rows, by estimate: four passes over 4 KiB at 10 GB/s, and 26 cache misses |
| The host's delta, records and acks | 6.1 | 5.7 | |
| Two holders | 4.2 | 2.7 | |
| Links, timers, scheduler and watcher | 10.8 | 7.1 | 1.5, as for a saturated request |
| Other threads: control, compilers, monitors, collector | 9.7 | 7.4 | 0 |
| **All** | **66** | **43** | **9** |

A node computes for 13% of the time, uses no disk, and otherwise waits for the end of its batch interval. There is no hot spot: the largest Java method has 2%.
What stands in the way is that each wake-up finds the caches cold, and that fewer wake-ups would exceed the latency budget. A tick's own latency was not measured; it waits for at most three intervals.

## Each change

All builds ran at the same time on cores of their own, three times, on an otherwise idle EPYC with JDK 25. Each row adds to the one above it.

| Build | Tick, CPU µs | 4 KiB requests: p99 in ms at 24,000 a second | At 36,000 | Saturated, CPU µs |
|---|---|---|---|---|
| Before | 72, 65, 70 | 10.0, 8.9, 7.7 | 15.1, 13.4, 6.7 | 42, 45, 29 |
| Only a copy for which a reply waits shortens the batch interval, and merged acks do not count as falling traffic | 51, 47, 46 | | | |
| A change allocates no array of its state's length | 48, 45, 46 | 6.6, 6.5, 5.3 | 10.3, 10.4, 6.4 | 38, 41, 29 |
| A holder patches its record in place, and one owed reply needs no tree | | 5.9, 4.7, 4.9 | 7.2, 6.4, 5.9 | 34, 41, 29 |
| A delta is applied from its datagram | 48, 43, 46 | 4.6, 5.6, 4.7 | 5.5, 5.9, 4.7 | 38, 36, 25 |

- `persist` took 328, 314 and 322 µs before and 338, 319 and 318 after, so its ratio to a tick rose from 4.5 to 4.8 to 6.9 to 7.3.
- A tick that changes every byte fell from 141, 134 and 146 µs to 103, 91 and 94.
- The last row's gain is within the noise. Its build also had unrelated changes.
- The fastest step that met 5 ms was 24,000, 12,000 and 36,000 requests a second, with 17,200, 13,500 and 22,900 per CPU-second. Hazelcast's were 36,000, 24,000 and 36,000, with 6,800, 4,900 and 6,800.

## The slowest requests

The median is 0.9 ms. The slowest 1% met a young collection of their caller or their host. A pause takes 5 to 6 ms on the Xeon at any rate: half of it
scans the cards of 1,000 changed actors, and a third copies their 4 MB of new states. A request left 18 KB of garbage, of which the application's new state is 4,
so the 32 MB of eden filled every 1,700 requests. Two copies of the encoded state were 8 KB. Without them and some smaller objects it leaves 8 KB, and collections are half as frequent.

**Wrong guess:** that the 2,000 new records of a holder lengthened the pause. Patching them in place left it at 5.8 ms.

**Not built.**

| Option | Why not |
|---|---|
| The actor computes the delta, and the node patches its own state | Records would change while a lagging holder or a row write still reads them, and a replay's snapshot would need the base |
| Copy to the second holder lazily | It saves no datagram among three nodes, and a slow first holder would delay outputs |
| A larger young generation for nodes | With 320 MB, the p99 was 2.5 to 3.1 ms at 54,000 requests a second, but 4.2 to 9.0 at other rates from 36,000 to 90,000. The launcher's 40 MB keep 30 nodes of a machine small. Hazelcast runs with 1,400 MB |

## The pool of arrays

A state is encoded into a buffer of its thread, and from there into an array that an earlier change has left. An array returns to the
pool when the copying has replaced its record, and no change is pending. Before, each change left two arrays that survived a young collection.
Young pauses fell from 11 to 16 ms to 5 to 8 ms, and the bytes promoted by each from 2.5 MB to 0.7 MB.

The cases of `benchmarks/run ticks replicated` with JDK 25 and one core for each of three nodes. The machine's load was 50 to 120. Each figure is one run.

| Build | 4 KiB, saturated: requests per CPU-second | Tick with `replicate`, µs | With `persist` |
|---|---|---|---|
| Before the pool | 18,800 | 48, 47 | 259 |
| With the pool | 26,700, 37,800 | 48, 30 | 248 |
| 626360aa, which also has the loops' latency budget | 41,000, 37,700 | 60, 62, 59 | 184, 207 |
| The same, but holders apply each delta to a new array | 18,000, 19,400 | 60 | |
| The same, but copies do not shorten the batch interval | | 49 | 247 |

- Applying deltas in place doubles the saturated rate, and does not change a tick.
- At 17,000 requests a second the median is 0.8 ms and the p99 11.7 ms, or 41 ms without in-place deltas. The best p99 is 5.4 ms, at 4,300.
- `persist` then cost only 3.1 to 3.3 times as much as a tick. `BatchPolicy` kept its interval short while a loop exchanged copies, and one run without that rule
  gave 5.0. The rule stayed for all copies at first, because a replicated request waits for five loops: without the latency budget, the median at 4,900 a second was 6.1 ms, and with it 2.4 ms.
