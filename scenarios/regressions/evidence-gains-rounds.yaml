# A count that passes through several leaders must not gain rounds.
version: 1
name: evidence-gains-rounds
seed: 5120060230
duration: 87s
cluster: {nodes: 6, machines: 6}
config: {link.router_threshold: 0}
workload: {actors: 20, rate: 5}
expect: [outage, overload]
faults:
  - {at: 0s, for: 50s, type: loss, rate: 0.02}
  - {at: 0s, for: 50s, every: 3700ms, type: pause, nodes: {random: 1}, length: 1950ms}
  - {at: 5853ms, type: pause, nodes: [3], length: 5297ms}
  - {at: 11001ms, type: leave, nodes: [0], restart_after: 5428ms}
  - {at: 20181ms, for: 24642ms, type: partition, groups: [[0, 2, 4], [1, 3, 5]]}
  - {at: 20770ms, type: crash, nodes: [2], restart_after: 18159ms, disk: stale}
  - {at: 38929ms, for: 12656ms, type: slow, nodes: [2], factor: 11}
