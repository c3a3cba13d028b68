# P5: the first core kept draining, and refusing, for as long as its evicted siblings were cut off.
version: 1
name: forced-drain-waits-for-evicted-core
seed: 38500003158
duration: 32s
cluster: {nodes: 3, machines: 1, node_cores: 4}
workload: {actors: 2, rate: 3}
expect: [outage, overload]
faults:
  - {at: 1s, type: leave, nodes: [0], force: true}
  - {at: 1s, type: partition, groups: [[0], [2], [1]]}
