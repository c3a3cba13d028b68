# S7: name=session-1 did not answer node=4 (unavailable); all 139 calls since time_ns=8361497235 had failed although a quorum had been well connected, with no new fault since time_ns=8302184134
version: 1
name: small
seed: 234
duration: 24s
cluster: {nodes: 5, machines: 5}
workload: {actors: 2, lookup_rate: 6.25}
faults:
  - {at: 1s, type: crash, nodes: [3]}
  - {at: 2s, for: 6s, type: partition, groups: [[2], [0], [1, "3-4"]]}
  - {at: 2s, type: partition, groups: [[2], [1]]}
