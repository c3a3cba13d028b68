# S10: while all nodes drained, a one-way message went to a primary that had already told its peers to stop.
version: 1
name: small
seed: 7002501
duration: 66s
cluster: {nodes: 3, machines: 3}
network: {latency: 3285us, jitter: 612us, loss: 0.03}
workload: {actors: 24, lifetime: 31s, rate: 6.25, lookup_rate: 1.5, local_share: 1, match: {size: 3, tick_rate: 12, placement: place_near}}
expect: [outage, overload]
faults:
  - {at: 1200ms, for: 1s, type: loss, rate: 1}
  - {at: 12900ms, type: pause, nodes: [0], length: 7s}
  - {at: 21300ms, for: 14s, type: delay, latency: 0s, jitter: 84ms}
  - {at: 21318ms, for: 14s, every: 549ms, type: leave, nodes: {random: 1}, restart_after: 600ms}
