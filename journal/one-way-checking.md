# Checking that no one-way message is lost

## Problem

Moves and stops lost one-way messages without any fault, and every run passed, because no checker asked whether one arrived.
The check must work at 48 million match messages a second, and on machines that see only one end of a message.

## Options

| Option | Result |
|---|---|
| Two events for every message | Exact, and names the lost message. At the fleet's rate it would write several gigabytes a second. Used for a sample of names |
| Counts alone | Not built: a duplicate hides a loss |
| Counts and sums of hashes, by the second of sending | Adds up across machines. Any failed node excuses the whole second. Used for all other messages, and for moved states |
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
