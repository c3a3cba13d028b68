# S4: history expired while its shard was handed over, and the segment still claimed to be complete.
version: 1
name: history-expires-at-hand-over
seed: 97001114
duration: 38s
cluster: {nodes: 7, machines: 2}
config: {registry.reclaim_window: 22s}
workload: {actors: 2, lifetime: 94s, rate: 1}
expect: [outage, overload]
faults:
  - {at: 4s, for: 34s, type: partition, groups: [[0], ["1-4"]]}
  - {at: 4s, for: 34s, type: partition, groups: [[5], ["1-4", 6]]}
  - {at: 18s, for: 10s, type: partition, groups: [[0], [2, "5-6"], [1, "3-4"]]}
