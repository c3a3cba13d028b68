# Players per core, subscribers and idle connections

All runs used `benchmarks/run players` on four cores of a virtual machine whose 32 cores had a load of 30 to 115. The same build varies by a quarter between runs.
One process may open 20,000 files there.

## Matches

Ten players, 30 ticks and 10 inputs a second each, on one core, without TLS. Kinetra's figure includes the matches, their recording, JSON, deltas and numbered inputs.

### Where the time goes

Microseconds for each player and tick, from one `perf` profile of each server on JDK 25. The server computes or is idle; it never waits for a disk or a peer.

| | Before | After | Bare Netty | Colyseus |
|---|---|---|---|---|
| `send`, which on loopback includes the client's TCP input and wake-up | 12.3 | 7.1 | 8.2 | 14.6 |
| `recv` and `epoll` | 2.3 | 0.8 | 1.5 | 1.7 |
| Switching threads, and their timers | 7.8 | 1.1 | 0.1 | |
| The I/O thread's Java, or JavaScript | 11.4 | 5.2 | 4.0 | 12.4 |
| The data loop's Java | 3.7 | 1.7 | | |
| Compilers, collector and control loop | 0.7 | 0.2 | | |
| Players per core | 875 | 2,052 | 2,397 | 1,163 |
| Time between a player's ticks at p99, ms; the typical one is 33.3 | 39.7 | 43.1 | 40.7 | 40.0 |

**The limit** is one `send` for each player and tick, and a third of a `recv`: 7.9 µs, or 4,200 players. The gateway takes about twice that.
The slowest ticks follow a batch's 3 ms and the machine's other work; they were not broken down further.

Deltas were already encoded once for all watchers, each client already got one write for each tick, and the transport was native. The time went to wake-ups,
and to cache misses: a connection's objects are cold again after 33 ms.

### Changes

Runs in sequence or side by side could not tell the small changes apart. So one server switched a change off for half a second at a time, in random order, and read its
threads' CPU time without the compilers. Each figure is the mean of 17 rounds, in two processes.

| Without | More CPU time |
|---|---|
| A busy I/O thread cannot be woken for 3 ms (`gateway.batch_interval`) | 29%, 12% |
| A short message goes straight to the socket, past Netty's pipeline. TLS has no such path | 7%, 11% |
| A shared update passes the watch's queues, and is noted for the recording once a second | 5%, 7% |
| A batch's inputs are one task of the data loop | 3%, 7% |
| Pings travel with updates, and confirmations share one timer | 0.7%, 0.6% |
| A cached input channel, reserved rate tokens, and no handler for fragments until one comes | Not resolved: one pair of runs had 2,011 and 2,356 players |

An interval of 1.5 ms costs 2 to 3% more, and 6 or 10 ms save 3 to 7%, which is not worth the delay. **The cost of batching** is up to 3 ms each way on a thread with over
5,000 updates and inputs a second: `clients ticks` has a p99 of 4.3 ms at the client, and had 0.3 to 0.6 ms on an idle machine with more cores.

An earlier attempt, the commit "Batch the hand-overs of inputs and their confirmations", showed no gain. It used timers, so every socket and tick still woke the thread.
At most one I/O thread for each processor had gained 20 to 26%.

| Players per core | Before | After | Netty | Colyseus |
|---|---|---|---|---|
| Side by side, with one core for each server's clients | 1,271 | 2,259 | | |
| The same with swapped cores | 1,279 | 2,602 | | |
| In sequence, with three cores for the clients | | 1,966 | 1,639 | 1,176 |
| The same | | 1,817 | 2,176 | 1,370 |
| The same; Kinetra delivered 94% of its ticks and Colyseus 86%, which the figures discount | | 2,092 | 1,871 | 1,454 |

**Twice Colyseus is missed.** The bare server reaches only 1.3 to 2.1 times. Of the 8 µs above the limit, 2.7 read inputs through Netty's decoder and Jackson, 1.7 run the
actors, and no other part exceeds 1.1. `io_uring` would save only the entries into the kernel, which are under 2% of the profile; it was not tried.

## Subscribers

Three nodes shared two cores, and the 5,000 subscribers had two more. No run missed or repeated an event. The writes were the cost: at a cycle of 40 ms they are
125,000 a second, at about 9 µs each. The three cold compilers wanted another 0.7 cores, so the nodes were saturated.

A pass over the subscribers now takes at most an eighth of its thread, instead of a quarter, until the cycle reaches its limit. Subscribers hold the links of their queues.
Those two were measured together. A `*` marks 45 s of warm-up instead of 20, and `**` 75 s.

| Build | Cores | p99 healthy, ms | p99 over 60 s from a gateway's kill |
|---|---|---|---|
| Before, three runs with one core for the clients | Saturated | 104 to 513 | 177 to 3,192, partly over 30 s |
| The changes above | 1.92 | 187 | 142 |
| Longer pauses, in a cycle of 60 ms | 1.34, 1.48, 1.35 | 123, 153, 105 | 152, 571 over 15 s, 123 |
| The same, warm | 1.12**, 1.10*, 1.09* | 174, 78, 101 | 114, 120 over 30 s, 119 |
| The same; the gateway also hosts the topic | 1.33* | 92 | 904 |
| A cycle of 45 ms, which is kept | 1.31*, 1.49, 1.84 | 172, 64, 124 | 101, 86, 264 |

**So 100 ms is met in one of three runs.** The same work took 1.3 to 1.8 cores, and most slow runs had spare CPU time, so the machine's other work is the likely cause.
The two cycles differ by less than that noise; the shorter one has the lower floor. The slowest deliveries, of
1 to 2 s, are those of the 1,667 clients that reconnect at once. The load generator causes much of that: a sample of subscribers on idle threads mostly had at most 0.4 to 0.9 s.

## Connections

19,000 were admitted on two cores in 7.0 s, of which the offered rate of 3,000 a second took 6.3 s. They delayed ticks by at most 111 ms. Each took 4.9 KB of heap, and
the node 378 MiB. Their pings took 0.31 cores. Two earlier runs at 2,600 a second had 8.2 s and 183 ms, and one had 601 ms, with the matches' clients on the connecting thread.
