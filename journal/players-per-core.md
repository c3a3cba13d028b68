# Players per core, subscribers and idle connections

All runs used `benchmarks/run players` on three cores of a machine whose 32 cores had a load of 30 to 115, so they are noisy. One process may open 20,000 files there.

## Matches

Ten players, 30 ticks and 10 inputs a second each, on one core. Kinetra's figure includes the matches, their recording, JSON, deltas and numbered inputs.

| Round | Kinetra, 4 threads | 1 thread | 1 thread, batched | Netty | Colyseus |
|---|---|---|---|---|---|
| 1 | 938 | | | 1,930 | 1,113 |
| 2 | 1,043 | 965 | 812 | 1,572 | 911 |
| 3 | 512 | 838 | 1,057 | 1,711 | 1,079 |
| 4, with the clients on one core | | 1,136 | | 2,939 | 2,010 |

**Both targets are missed:** twice Colyseus, and three quarters of Netty. A socket call costs about 13 microseconds here, so even the bare server has only
1.5 to 1.7 times Colyseus's players. Kinetra's kernel time for sockets alone is about that server's whole time. A third goes to Java in the gateway, a fifth to the data loop, and
18% of the samples to switching between the two threads, twice for each tick.

Rounds in sequence could not tell the variants apart, so pairs ran at the same time on two cores, which were then swapped:

| Change | Before | After | Kept |
|---|---|---|---|
| At most one I/O thread for each processor | 1,104; 1,172 | 1,388; 1,409 | Yes |
| Inputs wait 2 ms, and confirmations 10 ms, for others | 1,153; 1,358 | 1,291; 1,354 | No; it is the commit "Batch the hand-overs of inputs and their confirmations" |

Not tried: sockets on the data loop's thread, and `io_uring` for a tick's writes. Only the latter can pass the bare server.

## Subscribers

Three nodes shared two cores, and the clients had one. All three were saturated at 5,000. No run missed or repeated an event.

| Subscribers | p99 healthy | Killed | p99 afterwards |
|---|---|---|---|
| 5,000 | 206 ms | A gateway | 3,192 ms over 30 s |
| 5,000 | 513 ms | A gateway | 1,251 ms over 60 s |
| 5,000 | 104 ms | A gateway | 177 ms over 60 s |
| 1,500 | 132 ms | A gateway | 287 ms over 60 s |
| 1,500 | 72 ms | The gateway that hosts the topic | 528 ms over 30 s |

## Connections

19,000 were admitted in 8.1 and 8.2 s on two cores, and delayed ticks by at most 163 and 183 ms. Each took 5.0 KB of heap, and the node 373 to 382 MiB.
Their pings took 0.33 cores. A first run had 601 ms, with the matches' clients on the thread that made the connections.
