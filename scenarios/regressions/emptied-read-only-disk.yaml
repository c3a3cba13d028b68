# P5: 30.0 s after the last fault at time_ns=10743893213, node=0 has no view
version: 1
name: emptied-read-only-disk
seed: 40000006608
duration: 80s
cluster: {nodes: 2, machines: 2}
workload: {actors: 1, rate: 2}
expect: [outage, overload]
faults:
  - {at: 1500ms, for: 9s, type: read_only_disk, nodes: [1]}
  - {at: 2s, type: crash, nodes: [1], restart_after: 200ms, disk: empty}
  - {at: 7s, type: crash, nodes: [1], restart_after: 1s}
  - {at: 7s, type: crash, nodes: [0], restart_after: 4ms}
  - {at: 42s, type: recover}
