# What a replicated start costs the database

**Problem.** PostgreSQL limited the starts of `fleet-replicated-many`, with about seven row writes for each actor. The target was twice the starts for each of its CPU-seconds.

`benchmarks/run matches --systems kinetra` starts matches of 4 KiB, which stop after 0.5 s. Sparse states have one random word in 16. Three nodes and PostgreSQL 15 shared four cores of a busy machine.
The builds ran alternately. The figures are matches per CPU-second of the database.

| Build | 600/s, sparse | 600/s, random | Burst, sparse | Burst, random |
|---|---|---|---|---|
| 0.4.0 (fab154de) | 508, 458, 489 | 495, 411, 528 | 3,370, 3,190, 3,490 | 4,200, 3,210, 4,320 |
| Before (85fa02c4) | 502, 463, 464 | 469, 398, 475 | 3,480, 3,130, 3,240 | 4,200, 3,390, 3,720 |
| After | 704, 800, 693 | 661, 606, 606 | 7,410, 5,890, 6,960 | 5,630, 4,820, 5,550 |
| Against 0.4.0 | 1.39, 1.75, 1.42 | 1.34, 1.47, 1.15 | 2.20, 1.85, 1.99 | 1.34, 1.50, 1.28 |

**The target is reached only by bursts of compressible states**, and there not in each run.

## The wrong guess

Rows are the smaller part. A match costs seven to nine times more at 600 a second, where a batch is about one row, than in a burst. The profile showed planning, the start of executors and commits.
A match was four transactions: the claim, the read, the opening and the completion.

## Changes

Each was left out once, in one run. Runs of one build differ by 15%, so smaller differences mean nothing.

| Left out | 600/s, sparse | 600/s, random | Burst, sparse | Burst, random |
|---|---|---|---|---|
| Nothing | 755 | 677 | 6,360 | 5,320 |
| One prepared plan for batches, which must use the indexes | 568 | 574 | 5,370 | 3,550 |
| No read after the claim of an empty row | 658 | 581 | 6,830 | 5,010 |
| A shorter statement if no row has a wake-up | 595 | 633 | 7,320 | 5,330 |
| LZ4 in place of pglz, if the server has it and no setting of its own | 704 | 757 | 4,440 | 4,590 |

A wake-up is also written only if it changes, so a match without reminders has no such row, and takes three row writes in place of five. That was not timed by itself.

Whether a name has a wake-up is read from the statement's snapshot. If an abandoned write of another process commits while the statement waits for the row, its wake-up stays.
That starts the actor once more, which then replaces it. No wake-up is lost that way, because one that is set is always written.

## What stands in the way

- Three durable commits remain. At 600 a second their flushes take 24% of the server's time, and the start of executors 14%.
- The claim must be durable before the actor answers, or a crash of the server would unfence a predecessor.
- The claim cannot open the row: a host's crash before the first copy would then report an empty state as lost.
- Delaying writes to fill batches would help this benchmark, but not the fleet, where a core has two starts a second. It was not built.
- A random state of 4 KiB is written twice, in three chunks each. An opening without the state would leave nothing for `onStateLoss`.
