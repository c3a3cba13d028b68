# Checking that no one-way message is lost

## Problem

Moves and stops lost one-way messages without any fault, and every run passed, because no checker asked whether one arrived.
The check must work at 48 million match messages a second, and on machines that see only one end of a message.

## Options

| Option | Result |
|---|---|
| Two events for every message | Exact, and names the lost message. At the fleet's rate it would write several gigabytes a second. Used for a sample of names |
| Counts alone | Not built: a duplicate hides a loss |
| Counts and sums of hashes, by the second of sending | Adds up across machines. A failed node excuses a bounded loss. Used for all other messages, and for moved states |
| Such sums by sender, or by name | Not built: a dead host touches every sender, and a dead sender every name |

Four processes that handle 960,000 match messages a second for 20 s used 40.4, 41.4 and 50.8 CPU-seconds without the accounting, and
47.8, 50.2 and 48.0 with it, alternately. In a profile, 20 of 212 samples were in the per-second counters, which the older figures share,
and 14 in the first read of the target's key, which `tell` needs anyway.

On three hosts with a drain, a pause and a crash, the merged reports and the check by id both gave 637,333 accepted, 637,228 handled and
105 unknown. Before the product was mended, 33 of 150 generated schedules failed.

## Where the checker was wrong

A later crash would excuse almost any loss in a small cluster, so a message that a later one has overtaken counts as lost from then on.
These rules needed correcting.

- A message can wait in the link to a cut-off primary while later ones go around it. Overtaking now counts only while all nodes are connected.
- Under `available`, one side evicts a node that later leaves its own side gracefully. That is an eviction.
- An actor that is slower than its input delays messages for over 10 s. The time now counts from the handling of those before it.
- A cut-off node reports that it has left while the others evict it, and a sender tries three backups, not one.

## Two suspected violations

**An activation resumed beside its successor.** The checker was wrong. One slow node resumed an actor, stopped it and started its successor on one
clock reading, and the deferred check compared times. It now uses the order of the events.

**Moves during registration "handed over their state, but no activation began with it"**, in a gathered run on 40 machines. That trace was not kept, so
the cause is inferred. It was not the order of events: a successor whose start comes before its origin's stop is also an overlap, and the run had none.
Pausing 6 of 40 real processes for 2.1 s again and again, while they registered 1.5 million actors, did not reproduce it. A machine that has lost its
early trace does, with the same message: the checker marked its nodes as absent only when the load began. They now are from their admission.

One machine's report showed 114% of the match messages handled. Each node counts the scheduled inputs of matches that run anywhere, so only the total means anything.

## Narrower excuses

**A "silent loss" under `available` was the checker's error.** A node left its own side of a split gracefully. The other side, which had been paused, sent it 18 messages and then evicted it.
That sender cannot tell this from a crash after their handling, so it cannot count them as dropped. The checker already counted the opposite order as an eviction. The first correction was too wide:
a node that rejoins lists every earlier leaver as removed, in another view.

| Excuse | Before | Now |
|---|---|---|
| A failed node, in the sums | Any loss in that second | Twice the busiest node's messages of one second. With even load, one of 1,200 nodes explains 0.33%, but a quarter of the nodes still explain everything |
| A former host or primary | Any generation of that node, also before it had the role | Only up to the generation that had the role, and only afterwards |

Exact sums would need each message's path, which its sender does not know.

**One reported loss was the simulator's error.** A worker's turn that began on a node slowed 480,000 times kept that speed after the fault had ended, so its actor was busy for minutes.

## Two planted bugs that the search missed

Neither mechanism was redundant. Both figures are for 3 to 12 nodes.

| Bug | Why it was missed | Change | Found in |
|---|---|---|---|
| `restart-without-proof` | The target must start the actor, fail to confirm and be evicted. That is one round trip, and a crash cannot separate the start from the confirmation | A quarter of the aimed faults begin during a move; half of those cut the target's outgoing traffic | 2 of 4,230 seeds |
| `no-watermark` | The abandoned request must be the caller's first to that name, and a later one must be in the move's buffer. Relays end most stalls sooner | A slow drain at time 0, to nodes that requests do not reach | 3 of 4,296 seeds |

## Former primaries

Since [shard transitions](shard-transitions.md), a sender uses a former primary for seconds, even if it has never called that name. One of 450 schedules lost a message at such a node when it crashed, and was reported.
A sender now records the primaries of its views of the last 15 s, or of a longer transition. Recording each message's actual hops would be exact, but needs an event in the request path.
