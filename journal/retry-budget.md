# Probes are budgeted per machine

## Problem

The first run of 1,200 real nodes on 40 machines collapsed and stayed down. A burst overloaded two machines,
which carry about 70,000 datagrams a second. Then 35,000 stalled links to each kept them flooded: every link
probed on its own timer, and sent a copy through a relay. I had assumed that exponential backoff and a window
per link were enough. They are not when each link has one segment in flight: one probe a second from every link,
sent twice, is the machine's whole capacity.

## Options

`RetryBudgetTest` has 1,170 link layers send 25,000 messages a second to one machine of 30 nodes that can receive
40,000 datagrams a second, and is deaf for the first 4 s. Thousands of datagrams offered to it in each second:

| Design | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|
| Backoff per link only | 153 | 130 | 100 | 85 | 150 | 121 | 90 | 59 | 34 |
| A token bucket per machine | 37 | 14 | 9 | 7 | 62 | 65 | 61 | 47 | 30 |
| The same, without relay copies once a direct probe has succeeded | 37 | 14 | 9 | 7 | 40 | 46 | 28 | 25 | 25 |

The test has no failure detector, so the first design recovers in the end; on the fleet the flood also cost the
nodes their membership. With the second design, recovery overshot because each recovered link adopted a relay and
then tested its direct path.

Timers, backoff and stall detection run on whether or not a probe gets its token. Otherwise a busy budget would
delay the switch to backup routes. The figures of `LinkEfficiencyTest` at 3% and 5% loss did not change.

## The whole protocol

`scenarios/machine-overload.yaml` adds the failure detector and a bandwidth limit. Seed 1:

| Design | False deaths | Healthy nodes evicted | Last name answers after | Links-only test |
|---|---|---|---|---|
| Backoff per link only | 2,033 | 0 | over 12.9 s | fails |
| Token bucket | 51 | 0 | over 12.7 s | passes |
| Without relay copies | 2 | 1 | 11.6 s | passes |
| A direct recovery refunds half a token | 0 | 0 | 11.3 s | passes |
| The same with 2,000 probes/s, 10 acks per token and a burst of 8 | 0 | 0 | 4.2 s | fails: not drained 6 s after the fault |
| The same with a refund of three quarters (chosen) | 0 | 0 | 4.0 s | passes |

A full refund let recovery speed up until the machine's queue overflowed, which also cost the failure detector its
probes. A partial refund bounds the rate of recovery at a multiple of the budget. The first three rows ran on slightly
older commits than the others.
