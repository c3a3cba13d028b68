# S7: name=session-1 did not answer node=1 (unavailable); all 22 calls since time_ns=2514041155 had failed although a quorum had been well connected, with no new fault since time_ns=1472184134
version: 1
name: small
seed: 721599
duration: 20s
cluster: {nodes: 9, machines: 3}
workload: {actors: 12, rate: 2.5}
expect: [outage, overload]
faults:
  - {at: 1s, for: 30s, type: partition, groups: [[2], [1, 4]]}
  - {at: 1s, for: 30s, type: partition, groups: [[0], [1, "4-5", "7-8"]]}
  - {at: 1s, for: 30s, type: partition, groups: [[3, 6], ["1-2", "4-5", "7-8"]]}
