# Every disk was emptied, and a delayed datagram kept a node from asking for init for 10 s more.
version: 1
name: init-after-a-delayed-reply
seed: 97001358
duration: 82s
cluster: {nodes: 2, machines: 2}
workload: {actors: 1, lookup_rate: 10}
expect: [outage, overload]
faults:
  - {at: 12502ms, for: 20s, every: 4511ms, type: crash, nodes: {random: 1}, restart_after: 1s, disk: empty}
  - {at: 14s, for: 9s, type: delay, from: [1], to: [0], latency: 10s, jitter: 0s}
  - {at: 43s, type: recover, nodes: all, token_floor: 206158430208}
