# Sparse traffic is shed by delay

## Problem

With the [retry budget](retry-budget.md), 40 machines survived a burst, but not a steady load slightly above their
datagram limit. At 700 requests/s per node they answered 20% of the requests, a probe's round trip took 600 ms, and
leases lapsed on some machines. No link was at fault: each had one segment in flight, which no window can reduce. Full
queues delayed the acks, late acks caused retransmissions and probes, and those kept the queues full.

The simulator reproduced it once each machine's bandwidth was limited: at 1,200 nodes it answered 45% and marked three
live nodes dead.

## Options

| Option | Result |
|---|---|
| Refuse requests while links wait for the retry budget | Not built. It would settle at 10% loss with full queues, so probes would still be late |
| One controller for each node | Not built. It cannot see that one destination is congested |
| Count timeouts as congestion | Not built. At 5% random loss a tenth of the exchanges time out, which is too near any useful threshold |
| A delay score for each pair of a node and a machine, with a new base as soon as the score is at its maximum | No gain. Late samples arrive faster than the queue drains, so it took the full queue for the path's length |
| The same, with a new base after 5 s without a prompt sample (chosen) | Below |

`scenarios/network-overload.yaml`, seed 1, offers 5.76 million requests:

| Design | Answered | Refused | Unknown | p99 | Probe round trip, p50 |
|---|---|---|---|---|---|
| Without shedding | 1.69 million | 1.13 million | 2.94 million | 1,916 ms | 352 ms |
| Samples from links with at most 2 segments | 3.65 million | 2.11 million | 0 | 224 ms | 67 ms |
| Samples from links below the smallest window (chosen) | 3.50 million | 2.26 million | 0 | 185 ms | 30 ms |

The last also covers pairs that exchange tens of messages a second, which have more than two segments in flight once a
queue forms. At 1,300 requests/s per node, just below the limit, the figures with and without shedding are equal.

On 40 machines, a build with the second design answered 92.5% of 800 requests/s per node and left 0.06% unknown. That
build also had cheaper wake-ups and a faster cipher, so the comparison is not of this change alone.

## What it does not fix

With 20 Mbit/s for 30 nodes, the fixed floor of the retry budget and the failure detector's retries alone take over half
the bandwidth, and the queues stay full although 57% of the requests are refused.
