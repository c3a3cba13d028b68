# No turn grows with the node

**Problem.** A third host joined two with 1.95 million actors each. Their data loops stood still for 7.5 and 6.9 s, both were evicted, and 3.9 million
states were lost. SIGTERM to a node with 706,000 actors lost all of them. Both were found by an independent model-run test, and repeated here.

**Cause.** These steps read every actor or name in one turn:

| Step | Now |
|---|---|
| A view: the host's records | A log of changes. A record gets those that it lacks when it is used, or when a scan reaches it |
| A view: the directory's lost shards, their hashes, hints and grant history | One table for each shard, detached in constant time. Messages are built when they are sent |
| An eviction: the departed host's entries | The host expires, not its entries. A sweep frees them later |
| Waiting claims, of which a rejoining node sends one for each actor | Retried 2,048 in a turn |
| A lapse or return of the lease | A term number stops all actors at once; a scan, a message or a turn delivers the callbacks |
| The end of a generation | A scan. The loop installs the next generation after it |
| Rehashing of records, entries, hints and history | A segment of at most 3,072 records, or one shard |
| Placement's followers and decay, claim checks, due timers, transfers | Scans and limits for each turn |
| `kinetra top` | A read-only scan, one step for each query |
| The running actors at the start of each recording segment | Collected before the rotation, and joined on the writer thread. The format is unchanged |

## Options

- **One table for each shard, also for the host's records.** Not built. A node with 2,500 actors that placement has scattered would have about one
  table for each, on the request path. The extendible table has one segment on such a node. The directory is off that path, and uses a table for each shard.
- **Flags for each shard instead of a log of changes.** Not built. A shard that leaves a primary and returns, and a claim that was sent in between,
  need the order of the views. With the log, each record goes through the same transitions as before and as in `models/registry.pml`, only later.
  Every use of a record catches up first, so no step of the model can see the difference, and the model is unchanged.
- **Installing the next generation during the scan.** Rejected on reading: a record of the old generation would refuse its pending move to a member that
  has since offered the same name to the new generation.
- **Steps bounded by time.** A replay would then need each step's length. Steps are counted instead.
- **The recording's baseline in several entries.** A reader that starts there would meet replies of activations that it does not know yet.

## Tests

`BoundedTurnTest` loads the core with a counter in every method and loop, and bounds the count for each call of a data loop.

| Most operations in one call, thousands | 0.3.0, 100,000 actors | 100,000 | 400,000 |
|---|---|---|---|
| Creation | 229 | 183 | 183 |
| Requests | 516 | 519 | 839 |
| Join | 17,537 | 1,127 | 1,081 |
| Lapse of the lease | 12,158 | 1,303 | 1,316 |
| Eviction and reclaim | 14,984 | 2,691 | 2,708 |
| Drain | 18,213 | 1,571 | 1,703 at 300,000 |
| Crash of another host | 1,410 | 555 | 564 |

The requests' figure was not traced. The caller's route cache, which doubles up to `routing.cache_size`, is the likely cause.
`IncrementalViewTest` installs further views during a scan. The open failure F53 came at a later seed after this change, probably because suspensions and
transfers have another order. It is not fixed, and its row now tries 48 seeds.

The seed search's nodes fit into one step. So it also ran on a build with segments of 6 records and steps of 8, 3 ms apart: 600 seeds
of 3 to 20 nodes had no violation. One was inconclusive, as it is on 0.3.0. With the real sizes, seed 37300001254 failed with a late
request under slow handlers (S3, like F45). Its schedule fails that way with 6 of 100 seeds on 0.3.0.

## Real processes

JDK 17, with all nodes on five cores of a machine whose load was three times its cores, and 2,000 requests a second. An agent logged the data thread's CPU time
from the end of one poll to the end of the next, which leaves out collections and preemption. Each row is one run, with 1.8 to 2 million actors on each of two hosts.

| Event | Longest turn, ms | Result |
|---|---|---|
| Join, 0.3.0 | 7,495 | Both hosts evicted, 3.9 million states lost |
| Join | 60 | No eviction, no loss |
| Join, with a recording segment each minute | 49 | The same |
| Then a crash of the joiner | below 25 | No eviction of the hosts; 292,002 states lost, and the joiner had about 293,000 |
| Then a pause of all nodes for 8 s | below 25 | No eviction, no further loss |
| A host is cut off for 15 s | 57 | 1,871,403 of its 1,876,886 actors resumed; the others had successors |
| Then its drain, with the drain's own bounded passes | 51 | No loss, at 18,700 actors/s |

**The target of 50 ms is missed by up to a fifth.** The turns above were not sampled. In a later run, nodes without any actor took 46 to 65 ms to install a view:
about ten loops over the 16,384 shards, in code that runs too rarely to be compiled. That does not grow with the node. A process's first turns take up to 105 ms.

In a profile of filling and draining a host, a third of the data thread's samples were in the registry, with no method above 5%.
A drain first publishes every name, because the draining node loses its shards.

## Cost

| | Before | After |
|---|---|---|
| Bytes of tables for each local actor, at 100,000 actors | 42.2 | 52.7 |
| The same at 1 million, and at 2 million | 33.5, 33.5 | 35.3, 34.5 |
| One lookup among 2,500 records, ns, three alternating runs | 38, 29, 32 | 25, 28, 27 |
| Among 100,000 | 124, 125, 131 | 169, 131, 123 |
| Among 2 million | 264, 230, 227 | 352, 251, 279 |

The lookups ran without the prefetcher. A host's record still has 88 bytes. The `creation` benchmark was too noisy on that machine to show the difference:
235, 325, 308 and 309 bytes before, and 322, 276, 262 and 298 after. The whole request path was not timed.

## What remains

- A callback for all actors needs a scan, so `onSuspend` and its event can come after the control loop has rejoined.
- The recorder's queue overflowed once in these runs, which leaves a reported gap. Two million suspensions or a baseline can fill it.
- With `recording.actor_kinds`, the rotation of the actors' ring was not examined.
- A view still visits all watchers, of which `actor.max_pending_requests` allows 262,144.
- The arrays of timers and of queued transfers grow by copying.
