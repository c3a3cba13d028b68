# Replaying one actor

## Problem

The first recorder could re-execute the whole data loop, but only from the start of its process, since that loop holds
closures and cannot be snapshotted. On a node whose ring had wrapped, `replay --app` skipped 58,359 events and printed PASS.
A full replay showed no message and no state, and a divergence was two strings of hex.

## The unit of recording

| Option | Why not |
|---|---|
| Keep the data loop's replay, and add snapshots to links, routing and the registry | Application closures still cannot be stored, one actor needs all of a node's traffic, and executors make the loop's order depend on threads |
| Copy an activation's object graph, as the control loop's is | Lambdas are hidden classes, which no serializer can name |
| Restart each actor at a segment's start, as a move does | Recording would change the behaviour that it records |
| One activation's inputs and outputs at the executor's boundary (chosen) | It loses the re-execution of links and the registry on real traffic. The simulator covers those |

## Starting in the middle

`saveState` was expected to be enough. It is not, for four reasons, each found by reading the example game:

- Timers and watches are closures. The replay runs `onStart` as after a move, and gives the recreated ones the recorded numbers and due
  times. Matching by order alone would confuse a durable actor's three one-shot timers, so the signature includes the lambda's enclosing class and captured types.
- A move may reset what a replay must keep, such as the time of the last command or the last saved arena. So non-final fields that have a codec are copied too.
- A durable actor's `saveState` is empty once it is saved. Hence `saveSnapshot`, which the library overrides.
- A checkpoint's claim id and sequence are in every write. Hence the same pair of methods on `ActorLocal`.

Reseeding the random stream at each snapshot was dropped: an actor may keep the result of `getRandom()`. The state is copied in place.
A hand-over depends on a flag that another thread can set, so it is not replayed; the recorded stop is applied as an input.

## Cost

At 500,000 replies per CPU-second, 10% is 200 ns a message. A request and its reply are about 160 bytes, and writing them to the page cache takes
0.55 ns a byte (`dd`), or 90 ns. No compressor fits in the rest, so nothing is compressed.

Buffers by thread would need a sequence number in each record, because an activation moves between threads. Buffers by name keep each
activation's order for free and let a reader skip seven eighths of a file, at the price of a lock for each record. With `ReentrantLock`, a profile
gave recording 7.5% of all samples, of which the writes were 1.5 and the lock 1.2. The lock now ends with a release store and no fence.

## Finding the files

An index at the end of each file would be missing exactly where it matters: in the open segment of a running or crashed node. The index is
a second file, appended before each block. Among 1,200 nodes' recordings, a first version took 9.5 s for ten minutes of one actor, mostly to
open 28,000 gzip headers for the origin of `--from 32m`. Reading one header per directory made it 3.6 s; the first figure was also taken at a lower priority on a busy machine.

## Replays across a deploy

A replay through a deploy and its rollback failed with two identical lines. There were two causes. A checkpoint's bytes hold its schema, so another version's
saves always differ, beyond the 50 bytes that a line shows. And a snapshot lost the unknown components that the older version keeps, so even the right jar
differed after a rollback, once the ring had wrapped.

Treating every difference under another version as inconclusive would have broken proving a fix with a newer jar. So only differences in bytes that are not
decoded are passed over, and make the verdict inconclusive. With the same version they still fail, and cut values now end in a hash.
