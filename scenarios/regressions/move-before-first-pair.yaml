# S6: a joiner began to complete the rows of moved actors just before its first pair, and the store stalled.
version: 1
name: move-before-first-pair
seed: 39000002757
duration: 76s
cluster: {nodes: 8, machines: 4, zones: 2}
network: {latency: 713us, jitter: 3809us, loss: 0.01}
workload: {actors: 48, lifetime: 40s, rate: 3, lookup_rate: 0.5, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 8658ms, for: 11336ms, every: 6446ms, type: leave, nodes: {random: 4}, restart_after: 468ms}
  - {at: 12743ms, for: 27293ms, type: partition, groups: [[3], ["0-2", "4-7"]]}
  - {at: 9298ms, for: 10434ms, type: store_stall}
