# Checker: an evicted node that cannot rejoin has no membership table, so P2 does not cover it.
version: 1
name: non-member-observer-2
seed: 4856
duration: 73s
cluster: {nodes: 4, machines: 3}
faults:
  - {at: 26800ms, for: 5s, type: partition, groups: [[2], ["0-1", 3]]}
  - {at: 29s, type: crash, nodes: [3]}
  - {at: 29900ms, type: pause, nodes: [1], length: 3100ms}
  - {at: 33s, type: crash, nodes: [1]}
  - {at: 57800ms, type: crash, nodes: [0]}
