# A minority completed its eviction of the majority as the split healed.
version: 1
name: available-minority-evicts
seed: 2017
duration: 34s
cluster: {nodes: 3, machines: 3}
config: {ownership.policy: available}
workload: {actors: 1, rate: 3}
faults:
  - {at: 32s, for: 4s, type: partition, groups: [[1], [0, 2]]}
