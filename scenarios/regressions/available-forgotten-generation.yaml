# Only an emptied disk knew the highest generation of node 5, so its later ones may be lower.
version: 1
name: available-forgotten-generation
seed: 2830350201
duration: 37s
cluster: {nodes: 11, machines: 11}
config: {ownership.policy: available}
expect: [outage, overload]
faults:
  - {at: 6s, type: crash, nodes: [2], restart_after: 1s}
  - {at: 10100ms, type: crash, nodes: [0, "2-7", 9], restart_after: 6ms}
  - {at: 14s, for: 22s, type: partition, groups: [[1, 3, "7-10"], [0, 6], [2, "4-5"]]}
  - {at: 20s, for: 5s, type: partition, groups: [[1], [5], [0, "2-4", "6-10"]]}
  - {at: 25s, type: crash, nodes: [5], restart_after: 2ms, disk: empty}
