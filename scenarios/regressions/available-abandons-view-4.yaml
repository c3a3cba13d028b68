# Resumed nodes announce an old view, which must not make a member leave the current one.
version: 1
name: available-abandons-view-4
seed: 1555
duration: 35s
cluster: {nodes: 10, machines: 5}
config: {ownership.policy: available}
workload: {actors: 66, rate: 5.75, lookup_rate: 5.75, local_share: 1}
faults:
  - {at: 0s, for: 1s, type: partition, groups: [[5], ["0-1", "3-4", "6-7", 9], [2, 8]]}
  - {at: 2s, for: 1ms, type: partition, groups: [[4], ["0-3", "5-9"]]}
  - {at: 6064ms, for: 14s, type: bandwidth, rate: 350kbit}
  - {at: 11091ms, type: pause, nodes: [0, 5, "8-9"], length: 22244ms}
