# A review of the layout and the size of the core

## Problem

The core had grown to 39,075 lines, and the goal was fewer than 38,000 by simplification alone.

## Method

Line coverage over about 220 generated seeds, a bytecode scan for unused members, a duplicate detector, and reading. Most changes were checked by equal trace
digests on 100 generated seeds.

## Result

The review removed about 390 lines, which misses the goal. The seeds alone run 90% of the core's lines, and almost none of the rest is unreachable. The detector found
only equal signatures. What went was plumbing:

- Handwritten encodings of the stored state, `HandOff`, `TakenHashes` and `SyncRequest`. `Layouts` now derives them.
- Second copies: of the link counters, of the walk over an encoded value, and of the test for "same machine".
- Pass-through methods and interfaces.

`AckFence` became `AckBarrier`, and `PathRouter` became `DatagramSender`. Outside the core, `NodeRuntime` was split, and the checkers' ground truth, their input and the
gateway's metrics got packages of their own.

## Kept

| Candidate | Why it stays |
|---|---|
| Handwritten encodings of replies, bounces, flushes and acks | They are on the request path; derived ones were not timed there |
| `BalancedSlots` | A library's jump hash is not exactly balanced |
| A base class for the collaborators of placement and migration | It would save about 30 lines and hide who depends on what |
| Subpackages of `io.kinetra.store` | Its internals would have to become public, beside the API |

## Open

A much smaller core needs fewer mechanisms. The candidates are the three ways to relay and the three ways to fragment a message; merging them changes the protocol.
`LinkTable` still has three jobs: the links, their timers and the peers' admit shares. "Router" still means `routing.Router`, `InboundRouter` and a machine's routers.
