# P3: with every disk rolled back in turn, a recovery gives a node a lower generation than before.
version: 1
name: replicated
seed: 39000019523
duration: 61s
cluster: {nodes: 2, machines: 2}
workload: {actors: 3, rate: 3, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 8s, for: 23s, every: 1569ms, type: crash, nodes: {random: 1}, restart_after: 300ms, disk: stale}
  - {at: 1s, for: 26s, type: blocked_port, to: [0], port: data}
