# Congestion control that tolerates random loss

## Problem

The cluster must work at 3 to 5% random loss, yet a link must not fill a machine's queue, which the failure
detector's probes share.

## Options

`LinkEfficiencyTest` streams 32 KiB messages through a bottleneck with a 4 ms queue and a 1.2 ms round trip.
The first row was measured by setting `isLossHigh` to `roundLostCount > 0`. Cells give the share of the
bottleneck that carried payload, then the share of datagrams that overflowed its queue.

| Signal | 1 Gbit/s, no loss | 1 Gbit/s, 3% | 1 Gbit/s, 5% | 50 Mbit/s, 5% |
|---|---|---|---|---|
| Any loss, as in TCP Reno | 95% / 0.5% | 6% / 0% | 4% / 0% | 68% / 0.3% |
| High loss, or loss with queueing delay | 95% / 0.6% | 73% / 2.9% | 66% / 2.0% | 92% / 2.0% |

A delay-only signal was not built: the round-trip time includes the peer's event loop, so a busy peer would
look like a congested network.

## Decision

The second row. Its price is that a saturating sender loses 2 to 3% of its datagrams in the queue, which is
within the loss that the failure detector is designed for. What remains between 73% and 95% was not traced; the
512-segment limit and probes for lost retransmissions are the suspects.
