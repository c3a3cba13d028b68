# The simulator's structure

## Problem

A seed must give the same trace at any thread count, a heal storm must be able to happen, and an hour of 1,200 nodes must
take minutes. Event order and random streams decide the first of these, and cannot be changed once scenarios exist.

## What was read

- FoundationDB, `documentation/sphinx/source/testing.rst`: the whole cluster runs in one single-threaded process, with
  machines, drives and the network modelled, and its best bug finder clogs and unclogs a random subset of the nodes one
  by one. Taken: production code above simulated hardware, and machines as a unit of failure. Not taken: the single
  thread. The hour has about 340 million events, and one thread handles 150,000 a second at that size.
- TigerBeetle, `src/testing/packet_simulator.zig`: a priority queue with a capacity for each directed path, a minimum
  plus a random delay, loss, replay and asymmetric partitions. Taken: a minimum delay, which here is also the lookahead,
  directed faults and bounded queues. Not taken: its `tick` visits every pair of nodes, which would be 1.44 million
  paths; and all draws come from one generator, so removing a fault changes every later draw, which defeats shrinking.

## Decisions

**Order.** The key is (time, destination, source, counter of the source), packed into two longs. Any order of insertion
gives the same order of firing, so inboxes need no ordering and no lock.

**Draws.** Jitter and base loss are hashes of the link and the time of sending. A counter for each link would cost one
more cache miss for each datagram and 200 MB at 5,000 nodes.

**The machine is the unit of parallelism**, because its nodes share two queues with no delay between them. Making the
network interface a partition of its own would allow one partition for each node, but would divide the lookahead by three.

**A pass happens at one instant** and makes its loop busy afterwards. Advancing the time within a pass would put one
machine's trace out of time order. The sender's queue is entered at the start of the pass: entering it at the time of the
send would let a loop that is slowed 1,000 times reserve the link far ahead and block its neighbours.

**Tests use another schedule.** `SimulatedCluster` fires events in strict time order, so a test's invariants and fake
stores see one consistent history. The order within each machine is the same as in a parallel run.

## Calibration

The first costs came from the loopback figure of 5.5 to 7 µs for a datagram. `scripts/calibrate-simulator` then compared
CPU microseconds for each request on four nodes. The machine had twice as many runnable threads as cores, and the real
nodes also wrote a trace and a recording, so the real figures are high.

| Requests/s per node, payload | Real | First costs | With a cost for waking |
|---|---|---|---|
| 2,000, 100 B | 40.1 | 14.7 | 32.5 |
| 40,000, 100 B | 8.6 | 8.7 | 8.1 |
| 5,000, 4 KiB | 72.9 | 45.5 | 60.0 |

The wrong guess was a constant cost for a pass. A lightly loaded node spends most of its time waking up, so the cost now
grows with the time for which the loop slept.

## What the model got wrong

- A pass that began under a `slow` factor kept its cost after the fault had ended. Overlapping factors of 2.9 million
  silenced a node for 30 s, which the search reported as a violation. The rest of a pass is now rescaled.
- Corrupted datagrams were written to the trace directly, while a real node reports them to every event sink.
- A test of the test kit crashed every node with an empty disk and expected the cluster back. Nothing can know the
  cluster then, so generated schedules keep one disk.

## A lease expiry that moved

One of 100,035 schedules reported an actor running without a lease. A `clock` fault had slowed the node's clock after its last
renewal, so the lease ended later in run time than the traced expiry said; the node suspended itself 24 µs after that handler. The
fabric now traces the lease again when a clock's rate changes, and the checker is unchanged (`drift-after-last-lease.yaml`).
