# P5: name=session-1 did not answer node=0 (unavailable); the last fault had been over 30 s before, at time_ns=5272184134
version: 1
name: small
seed: 722681
duration: 36s
cluster: {nodes: 4, machines: 4}
workload: {actors: 2, lookup_rate: 7.25}
expect: [outage, overload]
faults:
  - {at: 2s, for: 3s, type: partition, groups: [[1], [0, 2]]}
  - {at: 3s, type: leave, nodes: [0]}
