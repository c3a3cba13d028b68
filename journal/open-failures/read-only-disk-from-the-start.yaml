# P5: name=session-0 did not answer node=1 (unavailable); the last fault had been over 30 s before, at time_ns=12302184134
version: 1
name: read-only-disk-from-the-start
seed: 9500004120
duration: 43s
cluster: {nodes: 3, machines: 3}
workload: {actors: 1, rate: 2}
expect: [outage, overload]
faults:
  - {at: 0s, type: read_only_disk, nodes: [1]}
  - {at: 6s, for: 7s, every: 3901ms, type: leave, nodes: [1], restart_after: 1s, force: true}
  - {at: 8s, type: leave, nodes: [2], restart_after: 4s, force: true}
  - {at: 10s, type: leave, nodes: [0], restart_after: 1s, force: true}
