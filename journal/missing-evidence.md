# The checkers record what they used to infer

## Problem

Three kinds of history broke a promise and passed, and two kept theirs and failed. Each time a checker guessed a fact that the trace lacked.
All but the first had an expected failure.

| Guess | Effect | Recorded now |
|---|---|---|
| A later view descends from an earlier one, and view 1 on empty disks is a founding | A replay took a frozen node of another cluster for evicted | Each view's cluster id and parent. A recording's baseline has up to 64 ancestors |
| Any node may be on an untraced message's path | A bystander's fault hid a drop | Each drop's sender, target and shard |
| An overlap within the clock error is none | A replay missed it | The kernel's boot id and clock origin; each release, its receipt and each grant |
| A node's newest lease covers all its actors | [A false S1 report](bug-checker-counts-later-lease.md) | The data loop's generation |
| A slow reply has no primary | A false S9 report | The primary and backups of a reply that took 250 ms |

Where the fact is missing, as in the output of earlier releases, the verdict that needs it is inconclusive.

## Options

- **The parent alone** cannot relate the views with which a period begins, since those in between are not in the period. **The id of the founding view** can, but a joiner
  would need it on the wire. The recorder keeps the ancestors that it has seen instead. A frozen node that is over 64 views behind is undecided.
- **Trusting the timestamps' order within the clock error** would keep more passes. But the measured error of two real five-node recordings was 61 and 63 ms, and a move takes about 1 ms.
- **Ordering a move at its primary** was built first. A killed primary loses its last second, which would leave every move of its shards undecided. The target's receipt of the offer needs only the two hosts.
- **An event for every untraced drop** has no bound under overload. One event stands for the drops with the same sender, target, second and reason, and the first is the strictest.
- **New entry types** would end a segment for release 0.3.0, after a rollback. The two new entries take indexes that formats 1 and 2 used, and that it skips.
- A replay postpones a receipt that seems to precede its send. On a shared clock that could reorder a stop and a start, so there it postpones only the control loop.

## Evidence

`ClockStrictnessTest`, `ReplayStrictnessTest`, `OneWayCheckerTest`, `OwnershipCheckerTest` and `OverloadCheckerTest` each have a history that must still fail beside the ones that changed.
Seeds 37600000000 to 37600000999 of the small search had no inconclusive run, and one violation of S3: a timeout 0.3 s late behind a slow handler, a known issue.
At wire version 4 that schedule passes, with the coverage figures of release 0.3.0. Seeds 37600001000 to 37600001399, with 3 to 20 nodes and no name traced, had neither.

## Cost

Up to three events for each activation, two for each admission, and 18 bytes for each view event. A replay of older recordings is inconclusive if an actor moved in it.

## Still open

- An overlap with an activation in the last second of its recording was at first not examined, nor was one within the clock error between merged reports. Both are now inconclusive. A report's intervals carry the releases, so a move between machines is still decided; a restart through a third machine's primary needs the traces.
- An untraced message without any end is explained by any node's failure, up to a bound on their number.
- Only overlaps use the causal order. The checks of lookups, replies, saves and moved states keep their allowance for the clock error.

## Not a bug: the wrapped control ring

One kill and a control ring of 64 KiB replay as inconclusive. That follows from the same rule: [only that ring has the node's verdicts](bug-partial-recording-invents-faults.md#why-a-wrapped-control-ring-cannot-pass).

## Not reproduced: a message without a fate under `available`

An independent model-run test once saw an accepted one-way message neither handled nor counted, 1 s after flapping splits. Its script exempts a loss only until 1 s after it has seen all nodes agree.
Two runs of it on release 0.3.0, with 15 flapping episodes and 1.4 million calls, had no such message. Nor had 16 simulated runs with 576 splits, in which every message is traced.

In one of the 15 episodes the script saw agreement 0.2 s after the heal, and 0.2 s later the former minority was evicted for its lost round trips, and stayed out for 17 s. S10 leaves the fate of that node's
messages unknown, and the script would report them. That is the probable cause; the original run's logs are gone.
