# P5: name=session-2 did not answer node=0 (unavailable); the last fault had been over 30 s before, at time_ns=12332184134
version: 1
name: small
seed: 69677
duration: 43s
cluster: {nodes: 4, machines: 4}
workload: {actors: 3, lookup_rate: 5}
faults:
  - {at: 4100ms, type: leave, nodes: [0]}
  - {at: 4366ms, type: pause, nodes: [0, 3], length: 2s}
  - {at: 6s, for: 6s, type: slow, nodes: [0], factor: 1575}
  - {at: 6972ms, for: 3s, type: slow, nodes: [0], factor: 560}
  - {at: 1394737us, for: 1577ms, type: loss, from: ["1-2"], rate: 1}
