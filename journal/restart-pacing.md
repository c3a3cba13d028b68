# Pacing restores and restarts, and releasing claims

**Problem.** Independent model-run tests of 0.3.0 found three faults. A cluster with 480 restarting states of 900 KB ended every host with
`OutOfMemoryError`. 101,000 restarts after a host's loss took 21 s. Reading a name that never existed left a row for good.

## Memory

Restores were paced only by checks of the heap, and each start of a restarting kind rewrites its state. The copies that waited for that write grew
faster than the checks ran.

| Option | Result |
|---|---|
| Write only the wake-up at a start | Not built. `CheckpointStore.Write` cannot say so, and an `onStart` that persists has the same copies |
| Track each actor from its load to its first write | Not built. A busy actor's mailbox never empties, so it needs a state on the message path |
| **Delay a batch of loads while unhandled results and waiting writes hold 1/128 of the heap** (`RestorePacer`) | Chosen. Both sums existed or cost one comparison |
| The same without a time limit | One stuck actor with a large state would stop every restore, so a batch waits for at most 0.5 s |

The reproduction then restarted its cluster four times with heaps of 512 MiB, and no host ran out of memory. That was one run.

## Speed

A poll took 256 names and paused for 50 ms. An expired host's rows were also rewritten every 4 s, and their locks made the restarts' writes time out and
repeat. A poller of a restarting kind now takes 1,024 names whenever at most that many are unanswered, and an expiry skips rows that are due or leased.

One of three hosts was killed. All nodes and PostgreSQL shared three cores, on a machine with a load average of 80 to 250, so these are single, noisy runs.
The target of 5 s is missed in all of them.

| Build | Actors | First start to last | CPU time of both survivors |
|---|---|---|---|
| Before | 105,234 | 18.0 s | 32 s |
| 2,048 names per poll | 102,740 | 9.9 s, 97% of them in 7.6 s | 21 s |
| The same | 82,479 | 8.7 s | 19 s |
| 1,024 names, at a load average of 247 | 100,359 | 12.8 s | 29 s |

The first start came 5 to 6 s after the kill, when the host's row expired. In the second run, one survivor's data loop took 2.0 s, or 40 µs for each actor,
its effect threads 0.8 s, and the compilers 6.0 s. So two warm survivors with cores of their own should need 2 to 3 s, which is not measured.
With 2,048 names, the saturated hosts refused or timed out some starts, which then waited for their lease of 2 s. That is why the limit is 1,024; the runs are too noisy to show whether it helps.

### On an idle machine

`benchmarks/run restarts` repeats this, with JDK 25 on an EPYC, and no change to the code. Each cell has three runs, in seconds, to within its poll of 0.2 s.

| Cores | From the kill to the first restart | From there to 50% | 90% | All |
|---|---|---|---|---|
| 12, and four more that PostgreSQL may use | 5.0, 4.9, 5.3 | 2.7, 2.5, 2.7 | 4.2, 4.0, 4.0 | **4.6, 4.4, 4.4** |
| 3, shared with PostgreSQL | 5.1, 5.5, 4.6 | 4.7, 4.8, 4.2 | 6.9, 7.2, 6.8 | **7.5, 7.9, 7.4** |

There is no long tail. On three cores of a Xeon, PostgreSQL took 43% of the time, the optimizing compiler 23%, and the data loops 7%. PostgreSQL writes six row versions for each actor. Its statements
took 6.4 s for the saves with their wake-ups, 5.4 s for the leases, 4.1 s for the claims and reads, and 1.4 s to make the host's rows due, waits for a core included.

Fewer writes need a `Write` without a state, which would change the released interface of stores. The first 5 s are the expiry of the host's row. A member could end that early
with a poll in the name of each removed host, for which pollers would have to learn of views. Neither was built.

## A read leaves no row

A load must insert a claim, or a predecessor's late write would follow the read.

| Option | Result |
|---|---|
| Delete every claim without a state at a stop | A predecessor that had a write in flight could insert it afterwards |
| Let no save insert a row | Breaks a purge, and the saves of running actors after an accepted restore |
| A floor below which no token inserts | Fences old, healthy activations, and 0.3.0 ignores it |
| **Delete the claim only if the load created it, and nothing was written** | Chosen. A durable actor loads before it writes, so then no predecessor has a write |

`Loaded.isNew` has that fact. The id's row keeps the highest view of the deleted tokens, so a new founding still starts above them. A row stays if its actor
moves or its node ends first, if the kind is replicated or restarts, and if the user lacks `DELETE`, which earlier releases did not ask for.

## A failing actor in an outage

An actor that had thrown held its requests until its write was overdue after 1.5 s, but admission refuses after 1 s as `OVERLOADED`. It now names the store
after 0.9 s, like a restore.

**Tests.** `RestorePacingTest`, `CheckpointStoreTest` and `DurableBacklogTest`.
