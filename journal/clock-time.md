# The clock time of a replay

## Problem

An event's clock time differed between a run and its replay by more than the replay's stated error. On 20 processes of one busy machine, all 43,948
view and actor events were 42.7 to 42.9 ms late, with a stated error of 18.4 ms. With segments of 20 s the difference was 0.2 ms, which pointed at each
loop's first segment: its header paired a monotonic time from before the loop was constructed with a wall time from after.

Three smaller faults had the same effect. The median was taken over processes, so a machine counted once for each of its restarts. The common time ran at
the rate of whichever process had sent most. And the error was the distance within which a majority agreed, so three clocks that were all 30 ms ahead
outvoted the right one.

## Changes

| Change | Real processes: largest difference, and stated error |
|---|---|
| Before, equal wall clocks | 42.9 ms, 18.4 ms |
| The header reads the wall clock between two monotonic readings, subtracts the time since the segment's start, and stores half their distance | 0.42 ms, 2.9 ms |
| Before, five machines at 0, +27, +31, +35 ms and +1 h | 31.6 ms, 6.0 ms |
| The error covers every clock within 1 s of the median, with its drift to the ends of its recording | 31.3 ms, 33.0 ms |

Each row is one run. Nothing in the recordings says which clock is right, so the promise is conditional: the time is within the error if any clock that
is not reported as far off is right. Taking the least offset of a process's headers would have mended old recordings with several segments, but not those
with one, so old headers count as 500 ms uncertain instead.

The two new header fields are optional and last, so the format versions stay, and 0.1.0 skips them.

## Recordings with missing parts

Replaying the independent check's recordings gave false violations in five of nine runs, although nothing diverged.

| Symptom | Cause | Change |
|---|---|---|
| Two owners (S1) and early starts (P4) | A killed node lost the last 200 ms of its recording, with the stops of actors that had just moved away | A note marks the last second of a recording, and no later start is compared with its activations. A gap would also have ended the check of P2 |
| A clock error of 163 s, which also postponed every crash | A node had lost its disk. Its successor sent the same bytes, such as the first ack of a path probe, and they were matched with earlier receipts | The error ignores receipts that are over 1 s earlier than all others |
