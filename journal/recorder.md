# The recorder and the replay

## Problem

A seed cannot recreate a production hour. The recorder must always be on, so it may cost 3% of
throughput and 100 MB per node-hour, and it must never stall a loop.

## What to record

Recording the data loop's inputs means writing every message, players' data included: at 40,000
requests of 100 bytes a second that is over 14 GB of payload per node-hour. So `recording.data_inputs`
is off, and by default the data loop records only activation and route events. It does no work for a
message, only one check for each poll.

Inputs alone would be enough for the same build. Outputs are recorded too, so that they can be
verified and so that a later build can open the files without re-executing them.

Tasks from other threads are closures and cannot be recorded. Recording the calls that they make on
the actor system, and the callbacks that they get, lets a replay stand in for a gateway it does not have.

A window that begins in the middle of a process's life has no start event for the actors that were
already running. The first plan was to infer a start from any later event. That fails on the main
use: the winner of an overlap has no later event. Each data segment now lists the running activations.

## Size

The lease relay's control recording in a 30-process run of 140 s, recompressed offline:

| Variant | Bytes | Gain by itself |
|---|---|---|
| Deflate level 1 | 469,401 | |
| Level 6 (chosen) | 433,129 | 8% |
| Deadlines as differences from the previous deadline | 393,770 | 9%; not taken, it adds state that a snapshot must restore |
| Flushing every 8 s instead of every 200 ms | 354,040 | 10%; not taken, a crash would lose those 8 s |
| No sent datagrams | 244,935 | 31%; not taken, another build could not show them |

Each row includes those above it. The chosen one is about 16 bytes for each datagram sent or received, mostly
nanosecond times. The relay's file exceeds an ordinary node's by 90 bytes a second for each other
member, which extrapolates to 400 MB an hour at 1,200 nodes. That one node misses the target, and all
the variants together would not reach it. The ring was raised from 512 MiB to 1 GiB to keep two hours there.
Gzip from the JDK was chosen over zstd so that an embedded node needs no native library.

### Predicting votes and grants

The variants above left the bytes as they were, and deflate only finds repeats. Nearly all of a vote and its grant is
predictable without being a repeat: the voter's clock advances like the relay's, the grant echoes the vote and holds the
entry's own time, and the deadline is the previous one. The writer thread now packs large blocks with those predictions.

Decoding the messages would have tied the file format to the wire format. The model instead splits bytes into would-be varints
and tries five predictions for each. Splitting from the first byte fails for half of all view ids, whose last byte then merges
with the next number, so it begins where the payload differs from the peer's previous one.

With 400 nodes on real sockets in one JVM, the relay wrote 29 MB an hour (98 MB without packing), and the median node
1 MB. That is 10 bytes per vote and grant, and extrapolates to 87 MB at 1,200 nodes. About half of it is the two nanosecond times.
Rounding the loop's clock would remove 2.5 bytes, but the lease's bounds assume exact readings. An attempt with 1,200 nodes in
one JVM on eight busy cores did not form a cluster within four minutes, so it gave no figure.

## Throughput

Replies per CPU-second with the recorder on, as a ratio to off, on three saturated nodes. Other work
overloaded the machine, so these are indications and not benchmark figures. All but the first pair ran
both sides at the same time.

| Run | Ratios |
|---|---|
| 30 s, a snapshot every 10 s | 0.885, 0.953, 0.874, 0.958, 0.953 |
| 30 s, defaults | 0.946, 1.011 |
| 90 s, defaults | 0.960, 0.988, 0.987 |

The short runs looked like a miss, although Java Flight Recorder found the recorder in only 3 of 2,675
samples of the loops. Per-thread times explain part of it: a quarter of a 30 s run's CPU time is
compilation, and with the recorder the optimizing compiler worked up to 5 s longer, once. In the 90 s runs the
data thread's time per reply rose by 2.7%, 0.3% and 0.5%, and the writer thread took 0.6 s of 245 s.
The benchmark scenario now uses the defaults and 90 s, since the budget concerns the default in steady state.

## Snapshots

Hand-written serialization would touch every protocol class and rot. Kryo copies the object graph
instead. It needed three adjustments: fastutil tables are copied field by field to keep their
iteration order, shared constants keep their identity, and the loop's ports are replaced. A test
snapshots a simulated cluster through splits and a recovery, and fails on any class outside the allow-list.

The first version created Kryo on the control loop's thread. The first derived scenario exposed that:
it showed all 27 live nodes pausing for 0.4 to 1.5 s at the age of their first snapshot, on an
overloaded machine. The writer thread now prepares the codec on a throwaway loop (152 ms of CPU), and the rotation
waits for it. A snapshot of 1,200 members then takes 2 to 4 ms and 30 KB compressed (64 KB on the relay).

With every other control segment of a 30-process run deleted, so that each remaining one starts from its
snapshot, there was no divergence in either half.

## Clocks

Wall clocks can be an hour wrong, so offsets come from the datagrams: the fastest in each direction
of a pair in 5 s, a spanning tree, then least squares with a drift term. Identical datagrams are
ambiguous. Pairing them with a fixed tolerance of 20 ms swapped some and reported a clock error of 40 ms. The
clocks and their error now come from unique datagrams only, and that error is the tolerance for the rest.

## Inferring faults

Replaying each individual drop would tie the scenario to one build's message sequence, and nobody
could edit it. The inference explains the sharpest evidence first and sets it aside: partitions as
components of the delivery graph, then single nodes' directions, then cluster-wide rates by binary
segmentation. For `recorded-incident.yaml` it found every injected fault, for example 2.9% loss for 3%, a
delay of 154 ms with 99 ms of jitter for 150 and 100, and a split of 14.996 s for 15 s. It also lists short
pauses and delays that nobody injected, where the overloaded machine starved a starting process.

## The lease issuer at 1,200 nodes

With renewals twice a second, the issuer wrote 52 MB an hour, or 6 bytes for each renewal and its answer. Repacking five quiet minutes of it:

| Step, each including those above | MB an hour |
|---|---|
| As recorded | 52.1 |
| Of the predictions that fit, take the one that usually does; deflate the layout, the values and the times with separate codes | 42.8 |
| Predict an echo from the time of the peer's previous entry | 41.0 |
| Predict each peer's length | 39.4 |
| Round the control loop's clock down to 1,024 ns | 27.4 |

Rounding by itself gave 40.1, and to 65 µs 30.5. It had been rejected because leases assume exact readings, but a fence
counts from the issuer's reading after a datagram has arrived, which takes longer than 1 µs. A coarser clock has no such argument. Under 3% loss
with a pause every 250 ms, the order of the peers becomes noise and the same steps give 42 to 45.

## Stored data of older builds

Datagrams of wire version 1 are described by a table in the trace module, which uses no class of the protocol. Its export was byte for byte that of
release 0.1.0 on seven runs with over fifty message types. Recorded views are read into a type of their own, and what only the same build
needs (the identity, commands, the published state) is encoded by reflection, so protocol changes no longer touch the recorder.
