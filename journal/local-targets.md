# Cached local targets

**Problem.** Nearly all 48 million messages a second of `matches-cores` are local, and each passed the route cache and the registry's table. With the prefetching that hid some of their misses,
those two took 24% of a data loop in one process, and 18% on the fleet. **Caching the targets gains about a sixth.** With the round's other changes the fleet went from 134 to 89 cores, on other machines. Half is missed.

## Where a message's time goes

Shares of the data loops' samples in async-profiler, with JDK 25 and G1. *One process* has `node.cores=4`, with the fleet's 9,400 actors, 150,000 messages/s and 1,875 requests/s for each core, and its share of traced messages.
The last column also has first attempts to the anchor's host, direct sends and the timers' windows.

| Layer | One process, 85fa02c4 | Fleet, 85fa02c4 | Fleet, 9fd1e04a |
|---|---|---|---|
| Route cache and registry | 10.9% | 8.5% | 2.2% |
| Prefetching, which is cache misses | 13.0% | 9.7% | 9.2% |
| The rest of a `tell` | 11.4% | 9.9% | 7.3% |
| Turns | 11.5% | 10.5% | 11.9% |
| Derived codecs | 13.9% | 11.0% | 10.8% |
| The workload's own code | 11.4% | 10.3% | 10.6% |
| Timers; the clock | 3.6%; 3.6% | 3.5%; 1.9% | 5.5%; 2.5% |
| Placement's samples and anchor checks | 3.3% | 2.8% | 4.4% |
| Requests, links and the loop | 8.9% | 18.1% | 14.7% |
| System calls and cipher | 8.4% | 13.8% | 20.7% |
| **ns for each message** | **1,780** | **2,620** | **1,710** |

**The limit** is about 900 ns, or 44 cores: the workload's code (180 ns), the codecs (185), the first misses on each actor (160), and one datagram for each request and reply (355), as the last column has them.

## The design

An actor keeps up to 64 pairs of a reference and a local actor, in `LocalTargets`. A pair enters when a table of hashes has seen it before, so random targets cost no memory. A timer's turn prefetches them, which replaces the prefetching of a tick's routes.

The router delivers without a link only if nothing is in flight to the name. That remains true until a message to the name takes a link or is held, whatever the route table does meanwhile. So each remote send clears a flag in the local actor of
that name, if there is one. A node on which no actor has cached a target skips that lookup. `LocalTargetTest` fails without it: a `tell` overtakes an `ask` whose route was evicted.

It costs 8 bytes for each actor, 24 for a sender with one target, and 8 to 16 for each actor in the table of hashes. A serial tick no longer prefetches the routes of remote targets; I did not measure that.

## Each change

The machine's load average was 40 to 130, and copies of one build differed by up to a fifth on different cores. So both builds ran at once, and in the better runs four processes changed cores four times a second. Copies then agree within 4%.

| Change | Data loops' CPU time |
|---|---|
| Cached targets, in seven pairs | 0.68, 0.72, 0.77, 0.91, 0.91, 0.92 and 0.93 times. The two pairs that changed cores gave 0.91 and 0.92, and the profile suggests 0.86 |
| An actor remembers its local anchor between checks | From 1.2 to 0.5% of the samples, twice |
| The codecs' thread states in separate cache lines | From 1.4 to 1.0% of the samples, once |
| All of the round until afa8a046, in one process, changing cores | 1,198 ns, against 1,597 and 1,640 |

## Not adopted

| Attempt | Result |
|---|---|
| Validating a target by the id of the last message to its residue of name hashes | Requests to other names invalidated so many that the routed path still took 9%, and the table itself missed the cache. The flag leaves 0.2% |
| A table of hashes in which each pair replaces the previous one | Two pairs with one index never passed. Now only half of the misses replace |
| Keeping the turn, its reader and the batch's arrays young, to avoid eight of G1's barriers for each message | 0.84 to 1.26 times, and 1.02 and 1.09 with changing cores. I had expected 0.91 from one run with the parallel collector, which had the faster cores; changing cores, that gave 0.97 |
| One prefetching pass for each depth of references | 0.3% of the samples, which is noise |
| A target in the reference or its key | Not built: several loops share a static reference, and a tick needs its list of targets anyway |

## Three nodes

The round's fixes added little to a request's path: a lookup of the kind's anchor function, and three fields of a call. The encoding for each `setState` is not on it. With both clusters on the same three cores at 120,000 requests/s
for each node, afa8a046 or its near predecessor answered 1.03, 1.03 and 0.98 times as many requests per CPU-second as 0.4.0. `efficiency --cores 3` mostly measured the machine's other load:

| Thousand replies per CPU-second at p99 <= 5 ms | 0.4.0 | This round |
|---|---|---|
| Zipf | 488, 392 | 511, 708; and 205 at a load average of 90 |
| Uniform | No rate passed; 533 | 482, 472; and 351 |

## What stands in the way

- **Instructions, in many places.** With a tenth of the actors at the same message rate, a message still took 990 ns against 1,300, in separate runs.
- **The codecs** take 11 to 17%. Passing a copy of the value instead would need a second derived mechanism beside each codec, and the bytes anyway for the size limit, dead letters, moves and recordings.
- **A wake-up** costs about 45 µs on these virtual machines, two thirds of it in the kernel, and a batching loop has 650 a second. A loop without datagrams does not batch its timers: a lone node woke 3,800 times a second, and took 2,150 ns for each message.
