# Checker: under the available policy, two sides can give one generation to two processes of a node.
version: 1
name: available-same-generation-twice
seed: 200108
duration: 39s
cluster: {nodes: 4, machines: 2}
config: {ownership.policy: available}
faults:
  - {at: 1s, type: loss, from: [2], rate: 1}
  - {at: 9s, type: pause, nodes: [0], length: 7s}
  - {at: 13s, for: 11s, type: partition, groups: [[0, 3], ["1-2"]]}
  - {at: 13s, type: crash, nodes: [3], restart_after: 10s, disk: empty}
  - {at: 4s, for: 7s, type: partition, groups: [[3], ["0-2"]]}
