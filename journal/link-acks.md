# When a link acknowledges

## Problem

A datagram costs several microseconds of kernel time whatever its size. With 1,200 nodes a pair exchanges
about 33 messages a second, so nothing coalesces, and every separate ack adds half to the cost of a request.
But p99 at 3% loss must stay below 30 ms, which needs a retransmission timeout near 10 ms, which needs prompt
acks.

## Options

All figures come from `LinkEfficiencyTest` (virtual time, 4 nodes, Poisson requests). The first row was
measured by making `chooseAckMode` return `DELAYED` in place of `LAZY`.

| Policy | Datagrams per request at 33/s, no loss | At 3% loss | p99 / p99.9 at 3% loss |
|---|---|---|---|
| Every ack within 5 ms | 2.69 | 2.83 | 12.4 / 17.3 ms |
| Lazy acks for covered data | 2.00 | 2.12 | 12.5 / 23.5 ms |

A longer delay for all acks was not built: the timeout must exceed it, and 33 messages a second need about
100 ms to find a carrier.

## Decision

Data is *covered* when it travels in the first datagram that acknowledges urgent data. If that datagram is
lost, the peer's timer fires, so the sender needs no short timer and the receiver no prompt ack. The rule needs
no knowledge of message types. It costs 6 ms at p99.9, since only one side's timer now runs.

Three cases needed more than the rule:

- A later datagram can deliver the ack and silence the peer's timer while the covered one is lost. So every
  datagram names the next unsent sequence number, and the receiver reports the gap.
- My first design judged loss from the timestamp echo in every datagram. A probe's echo is stale or unset when
  its sender has heard nothing for long, and a receiver with a socket backlog overstates it. Now the echo counts
  only in gap reports, and a probe is judged by the local clock.
- A view change waits for acks, and must not wait 200 ms. Creating a fence makes all pending data urgent.

At 0.5 requests a second per pair the lazy ack rarely finds a carrier (2.82 datagrams against 3.00). At such
rates the cost does not matter.

## A stale estimate

A generated fault schedule (`scenarios/regressions/stale-rtt-after-delay.yaml`) had requests time out 30 s after
a 3 s delay had ended. The round-trip estimate falls by an eighth per sample, and a link with one message every
few seconds kept a timeout above the request's deadline, so one lost datagram was final. The timeout now has a
cap, and a link that was idle for a second takes the node's average if that is lower.
