# Checker: under the available policy, a node with a stale disk can get a lower generation from a forked view.
version: 1
name: available-generation-per-side-1
seed: 11448
duration: 38s
cluster: {nodes: 2, machines: 2}
config: {ownership.policy: available}
faults:
  - {at: 1s, type: partition, groups: [[1], [0]]}
  - {at: 5s, type: leave, nodes: [1], restart_after: 1s}
  - {at: 26s, type: crash, nodes: [1], restart_after: 1s, disk: stale}
