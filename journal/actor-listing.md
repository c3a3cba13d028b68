# Listing actors

## Problem

"List the running matches" needed a directory actor with heartbeats, which was up to 12 s stale. A stored state was opaque bytes.

## Decision

The caller asks each host's admin endpoint, and merges the sorted answers. A host passes over its actors with the `ActorScan` of `cluster top`, 8,192 in a turn, and filters and sorts off its data loop.
A state is printed by the schema that is stored with it, so no node needs its classes.

| Option | Why not |
|---|---|
| Messages between data loops | A million names would share links and queues with requests, and need a new message type. The simulator could then list too, which it now cannot |
| A sorted index on each host | Every start and stop would pay for a rare query |
| Pages by hash position | Each would cost only its own size, but have no order that a person can use |

## Figures

`ApiBenchmarks listing`: a million actors on three nodes in one JVM, on three cores of a loaded machine, six listings in a row.

| Version | Time | Worst request during each listing |
|---|---|---|
| One sorted list of keys on each host, and a list of references at the caller (G1) | 0.75 to 2.07 s | 54 to 138 ms |
| Each step's keys sorted and encoded, and offsets at the caller (G1) | 0.47 to 1.48 s | 26, 23, then 5 to 8 ms |
| The same with the parallel collector | 0.53 to 1.61 s | 20, 19, then 7 to 11 ms |

The guess that only new strings would cost a pause was wrong. The collector's log showed young collections of up to 169 ms in the first version, which had no strings but large arrays of references.
The first listings of a JVM still miss the target of 20 ms.

Two later runs of six listings, on three cores of a saturated machine, took 0.5 to 1.4 s. The worst request of a listing took 7 to 26 ms, and over 20 ms in two of the twelve. Without a listing it took 2 to 11 ms.
