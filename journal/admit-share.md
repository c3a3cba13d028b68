# One admit share limits a host's load

Replaces [shedding by round trips](load-shedding.md), and answers [the faults under load](fleet-under-load.md).

## Problem

Single runs of 5c0f94f on 40 machines. The first four rows are `faults-under-load.yaml` at 2,300 requests/s per node. A third of the fleet is cut off for a minute, so at most 93% can be answered.

| Build | Answered | `unknown` | Healthy nodes evicted | `failover_max_s` | Violations |
|---|---|---|---|---|---|
| 5c0f94f | 79% | 18.7 million | 3 | 186 | 18,963 |
| With the first compiler alone | 91% | 7.3 million | 0 | 64 | 362 |
| An experiment: a share for each machine that timeouts lower, no fallback from the routers, a narrow barrier | 89% | 4.1 million | 2 | 89 | 243 |
| The same, with placement off | 88% | 5.6 million | 2 | 74 | 1,162 |
| 5c0f94f on `matches-faults.yaml` | 92% | 1.9 million | 5 | 91 | Some |
| 5c0f94f on other faults at 300 requests/s | 93% | 1.4 million | 6 | 39 | 5,585 |

The machines that stayed behind were the restarted ones, one of them for 190 s. Collapse needed no compiler: a slowed machine of 20 real nodes that served 6,400 requests/s served 0 to 6% of that when
it was offered twice as much. In the simulator a machine answered 675 requests/s at a light load, 44 at five times that and none at ten. A pause that concerned 25,000 requests made routers drop
124,000 frames, and senders repeat 187,000 messages. Load alone got nodes evicted, placement took an overloaded node for an idle one, and 1 MiB messages left 36% of the small ones answered.

About fifteen mechanisms limited, retried or rerouted, and none measured the receiver's backlog.

## Measuring the backlog

| Option | Assessment |
|---|---|
| Arrival times from the kernel and in the rings | Not built. It needs a second implementation for the JDK's sockets, and the wall clock |
| The time since the input was last empty | Alone it sheds in a closed loop, whose input is never empty and never old |
| The round trip in each datagram's header | Alone it cannot tell a queue from a long path, which is why the old shedder took every lasting delay for normal |
| The smaller of the last two (chosen) | Both are upper bounds on the wait, and both are large only under overload. The driver supplies one boolean |
| The age of each turn's first datagram | Not built. It would also shed on a loop that is scheduled late but keeps up, and refusals do not shorten that wait |

A queue in the machine's network interface is upstream of this. It has a second controller, fed by the least round trip to any other machine. Only that one accepts a lasting delay as the path's length.

## The controller

A share is a level: 16 levels halve it. Each interval the level moves by the delay that the trend predicts 400 ms ahead. A plain "halve above the target" would refuse after every pause,
and keep cutting while the first burst drains.

Share of the capacity that a machine of four nodes, 300 times slower, answers in the first 20 s of an overload in the simulator; one seed:

| Variant | Routed: 2x, 4x, 10x | Direct: 2x, 4x, 10x |
|---|---|---|
| 100 ms intervals, a rise that accelerates without bound | 0.91, 0.77, 0.66 | 0.95, 0.91, 0.79 |
| The rise is bounded at 6 levels | 0.91, 0.80, 0.66 | 0.96, 0.93, 0.82 |
| And a higher gain, which fades sooner as the queue grows | 0.98, 0.90, 0.68 | 0.98, 0.97, 0.83 |
| 50 ms intervals, a rise of at most 4 levels | 1.04, 1.03, 0.90 | 0.99, 0.96, 0.89 |
| The first row with the exact inverse of the trend, `-ln(1 - trend)` | | 0.96, 0.86, 0.73 |
| The fourth row with that inverse, and with placement on (chosen) | 0.98, 0.94, 0.78 | 0.96, 0.91, 0.88 |

The last row gives up a little here for a shorter first burst: in `slow-machine.yaml` a third as many requests time out.
The capacity is that of a closed loop, which an open one exceeds slightly by batching. What is lost at 10x is the first burst: about 2 s of work arrives before any signal can, and part of it times out.

## Slow is not broken

With the share alone, routed traffic still fell to nothing for 5 to 10 s. Each cause was a reaction to slowness:

| Reaction | Now |
|---|---|
| A router that shed was replaced at once, and its whole backlog was repeated through the next | Only if another member answers three tests as fast as the router once did. Waiting 5 s instead gave a slow machine a second first burst |
| Streams found that their direct links worked, and left the routers with all that they retained | A recovery runs eight times slower while anything on its path sheds |
| A timeout stopped the stream and searched the whole log for its messages | Only the overdue messages move, in the pass that finds them, and the stream keeps sending |
| Each answer to a probe repeated everything | Once for each gap, or after a further timeout |
| A slow peer's probe made the link repeat its whole window: 336 datagrams in one case | Four segments |
| A node that was 200 ms late stopped using routers | Busy epochs earn up to 10 s of credit, and an epoch begins only with a message |
| A probe that arrived through a relay moved the link there, although it had also arrived directly | The answer takes both paths, and the prober chooses |

## Wrong guesses

- Duplicate segments looked like the sign of a spurious loss. Real congestion produces them too, and undoing the window on them raised a bottleneck's overflow from 0.7% to 8.8%. The sign is now a datagram that fills a gap at least 5 ms late.
- A link's wait estimated from its window and round trip missed the timeouts of a lossy bottleneck: 723 ms in place of under 150. It is measured with a marker.
- A router's network share rose when its only peer was a hot node, and closed that node's machine. Round trips to a peer that sheds no longer count.
- A router limited others' frames only if they were most of its work. At ten times its capacity a minority overloads it too, and its delay stood at 2.8 s. It now asks whether the frames alone would fill half its time.

## One-way messages

They get four times the requests' share, after a burst of `link.peer_queue` divided by the members. Holding them at the sender without any share would put minutes of work in front of a slow node's
registry traffic. A silent peer reports no share, so a pause refuses none.

## A reserve, a floor and local calls

- One of ten machines lost 3.5 of its 8 cores to its host's other tenants. It refused 4% of its calls at 8,500 requests/s, although it still had idle time: each late time slice looked
  like a growing queue. A short queue now saves up 16 levels. At first they absorbed any step, and the later cut made `slow-machine.yaml` fail S9 on 16 of 16 seeds. A step of over six levels now bypasses them, and none of 20 fails. That was not measured alone, since the theft cannot be repeated.
- One-way messages alone can saturate a very slow host, and hold its share at 1/1024. With a floor of two requests a second, one schedule still failed S7 on 1 of 60 seeds, because few
  of its nodes called that host. With eight, it failed on none of 150, but `slow-machine.yaml` on 3 of 16. The floor is four. This is a threshold where a mechanism is missing: one-way messages should share the limit.
- A node's calls to its own actors bypassed its share. Two local callers then took the whole node, and every remote call was refused for 17 s.

## The cap on the trend

`slow-machine.yaml` failed S9 in its first 3 s on 2 or 3 of 24 seeds, in release 0.3.0 too, and a change of timing made its own seed one of them. Its machine gets over ten times its capacity, but the trend
was capped at that of seven times. So the share fell too slowly, and a third of the first burst timed out.

| Variant, 24 seeds of 6 s | Mean count of `unknown` | Seeds that fail |
|---|---|---|
| Before | 106 | 2 |
| Routers relay the shares every 10 ms in place of 50 | 121 | 3 |
| The step grows with the length of the interval | 64 | 0 |
| The cap is that of 20 times | 37 | 0 |
| That, from the second interval with a queue (chosen) | 62 | 0 |

The third and fourth rows would also cut deeper for one late time slice, which is common on crowded machines.

A higher cap for every interval was also tried, at 10, 12 and 20 times. At worst 30, 23 and 23% of the first burst then failed in 15 or 20 seeds, against 35%. At 20 times, the share of a node
with slow handlers swung in three of six seeds. With the chosen rule, 3 of 30 full runs still exceed the limit on a failover beside slow nodes, by up to 1.8 s.

## A longer path looks like a queue

When the round trip to all machines rose from 50 to 160 ms, lightly loaded real nodes refused about 40% of their requests for 3 to 6 s. The simulator refuses 718 of 24,000, and 730 with release 0.3.0. The network's controller
takes a delay for the path's length only once it has outlasted 2 s of shedding. This is open, with an expected failure in `NetworkOverloadTest`.
