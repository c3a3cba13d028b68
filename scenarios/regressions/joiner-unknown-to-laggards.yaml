# Lagging members reached only a joiner, which lacked the decision that admitted it.
version: 1
name: joiner-unknown-to-laggards
seed: 2324
duration: 35s
cluster: {nodes: 9, machines: 2}
workload: {actors: 163, lookup_rate: 2}
faults:
  - {at: 3s, for: 8400ms, type: partition, groups: [[0, 2, "7-8"], [1, "3-6"]]}
  - {at: 16200ms, for: 14s, type: loss, rate: 1}
  - {at: 21s, for: 23s, type: partition, groups: [[3], ["5-6", 8]]}
  - {at: 22055ms, for: 10s, every: 1662ms, type: leave, nodes: {random: 1}, restart_after: 1s}
  - {at: 23700ms, type: leave, nodes: [2, "6-8"]}
