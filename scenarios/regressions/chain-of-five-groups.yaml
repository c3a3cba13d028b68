# S7: name=session-0 did not answer node=2 (unavailable); all 401 calls since time_ns=1364080601 had failed although a quorum had been well connected, with no new fault since time_ns=1332184134
version: 1
name: small
seed: 720874
duration: 17s
cluster: {nodes: 14, machines: 3}
workload: {actors: 1, rate: 3.25}
expect: [outage, overload]
faults:
  - {at: 1s, for: 27s, type: partition, groups: [[13], [6, 8]]}
  - {at: 1s, for: 27s, type: partition, groups: [[1, 10], [0, "2-6", "8-9"]]}
  - {at: 1s, for: 27s, type: partition, groups: [[7], [0, "2-6", "8-9", 13]]}
  - {at: 1s, for: 27s, type: partition, groups: [["11-12"], ["0-6", "8-10", 13]]}
