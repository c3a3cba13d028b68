# Which moves shorten the tail

## 1.8 million moves were nearly all needed

In `fleet-cores-faults`, 1, 8, 1 and 14 of 40 machines return without running actors. Each one's share is 75,000 actors, which makes 1.8 million.
The runs made 1,806,772 and 1,828,031 moves for load, and 1,885,912 with the first version of the relief below (9fd1e04a), which had only the first of the next three changes. **The guess that most were churn was wrong.** Moving fewer would leave matches away from their shards' primaries, where callers look first.

The rest had three causes. [`failover/return.yaml`](failover/return.yaml) returns a share of 14,400 actors beside a machine that pauses.

| Cause | Change | Gain by itself |
|---|---|---|
| Each actor of a group waited for its own primary. If only the anchor's was slow, the others moved there and back. The fleet made 127,532 moves for affinity | No actor stops before its whole group is prepared (`MoveGroup`) | 156 such moves to 22. **The fleet still made 103,509,** also from machines that had just returned. An anchor that is busy for 10 ms may still split its group; that was not traced |
| During a failover, smoothed loads differ by when each member's restarts began | No loads are compared for 10 s | After a lost third, 3,117 moves to none. In `return.yaml`, 15,435 to 18,675, which exposed the next cause |
| A donor preferred a group if the target was the primary of *any* of its actors. So joiners got 17% too much, and gave it back | Only the hub's primary counts | 18,675 to 15,002 |

Together: 15,747 moves to 15,018 with seed 1, and 16,325 to 16,236 with seed 2. Names that moved more than once: 85 to 16, and 130 to 72.

## Relieving a saturated loop

**Problem** ([K48](bug-k48-starved-machine-refuses-names.md)). Load counts handled messages, so a starved node looks lightly loaded. Only 10 s of uninterrupted shedding moved actors, and a loop with late ticks sheds nothing.

| Option | Assessment |
|---|---|
| Weight a starved node's cost | Not built. The weights drift apart when all are saturated, and then move actors for no reason |
| A ceiling on its cost that grows again | Not built. A loop keeps up until it is nearly full, so it would be saturated in every cycle |
| Give to any member that does not shed | Remains under wire version 6. It passes actors around when all are saturated |
| **Offer, and let a member with spare time ask** (`LoadOffer`) | Chosen. The donor then takes only such offers for five minutes |

The signal is the share of the time in which turns or timers wait, smoothed over 4 s. Offers begin at two thirds, and end at a half. Below a third, a node has spare time.

On three real machines of one CPU, 15 busy processes shared one CPU with a node of 62,400 actors. It had 14,272 after 57 s, and then kept them. No call failed after the first 30 s, and none as unknown or unavailable.
With overlapping batches, it had 11,072 after 46 s. The old build moves none.

**What went wrong.**

- A starved node's actors handle under one message a second, and so would have counted as idle. A saturated donor compares them with its own mean.
- An actor that saturates its loop alone was offered too, and the attempt buffered its messages past their admission (`BacklogTest`). An offer is now at most half of the load.
- On 40 machines (9fd1e04a), a machine with 48 to 60% of its time stolen gave away a quarter of its actors. But its moves paused for 2.1 s (p99), and the run had 137 violations of S6, mostly there. Those moves had 500 ms to prepare and 500 ms to stop, and batches overlapped.
  They now have 250 ms and 10 ms, and one batch runs at a time. No run at that size has followed.

**Limits.** The moves keep a loop saturated a little longer than its actors would, so a node with about 1,000 actors gave away twice what it had to. Callers still ask the starved primary first for a name that has left it.
