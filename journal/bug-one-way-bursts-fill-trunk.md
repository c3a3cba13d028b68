# Streams stalled for over 10 s on starved machines (F82)

**Found by** runs on saturated machines, and shown in the simulator by `starved-machines`. Moves took over 10 s.

**Cause,** from per-second counters of the link layer in that schedule. Every node refused almost all requests, yet the router's queues grew to 4.5 MB and waited up to 13 s. One-way messages may exceed
their admit share by a burst for each peer, sized so that all senders together fill one receiver's queue. But the 18 peers on a machine are behind one trunk, which so got 18 such queues' worth.
Replies and the messages of moves waited behind them. The slow recovery of routed streams, which had been the suspect, was not changed.

**Fix.** While the routers' path sheds one-way messages, all peers on a machine share one burst.

**Test.** `OpenFailureTest.completesEveryMoveOnStarvedMachines`. The schedule stays open, because it still ends requests as `unknown` in moves (F83). Its seed had 10 late moves and 34,616 pending messages, and now has none of either, like the next two seeds.

**Cost.** Behind an overloaded router, `tell` is refused as `OVERLOADED` sooner.

## What it does not fix

| Schedule | Cause |
|---|---|
| `deploy-on-busy-machines` (F83) | In the traced seed, every `unknown` request began while the already saturated machine was three times slower, and none in the first drain before that. Requests and replies then take up to 1.6 s each way |
| `cold-crowded-machine` (F84) | Over 12,000 of the 13,400 `unknown` requests begin in the first 0.5 s, before an admit share has arrived. Admission has no slow start |
| `crowded-machines` (F84) | A turn takes 250 ms, and reads input for 3 ms of CPU time. A router's input grows to 15 s, so it reports no progress, is evicted, and the next member becomes the router. The simulator gives routers no priority, unlike a real node |

| Attempt, one or two seeds each | Result |
|---|---|
| A hop's window shrinks with its router's share | 16 evictions in place of 9 |
| A hop's wait is estimated from its window and round trip | No change in `cold-crowded-machine` |
| A router's input delay does not count against its progress | 2 evictions, but only by keeping routers whose input is 15 s old |
| Retransmission timeouts follow the queueing delay, with and without a limit of two segments in flight | 5 to 12 evictions |
| No routers | No eviction, but a seventh of the replies; `cold-crowded-machine` still fails |
