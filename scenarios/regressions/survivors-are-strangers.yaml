# The only survivor that had the latest view was the joiner that it admitted, which lacked the delta.
version: 1
name: survivors-are-strangers
seed: 10934
duration: 23s
cluster: {nodes: 3, machines: 3}
faults:
  - {at: 1s, type: pause, nodes: [0], length: 8s}
  - {at: 9s, for: 1s, type: partition, groups: [[1], [0, 2]]}
  - {at: 9400ms, type: crash, nodes: [2], restart_after: 1s}
