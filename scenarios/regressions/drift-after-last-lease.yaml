# S1: activation=6:343597383693 of name=session-0 ran while node=6 held no lease
version: 1
name: small
seed: 51713
duration: 26s
cluster: {nodes: 7, machines: 3}
workload: {actors: 17, rate: 12, lookup_rate: 4.5, zipf: 0.8}
faults:
  - {at: 15s, for: 4s, type: duplicate, rate: 0.3}
  - {at: 15300ms, for: 12s, type: bandwidth, rate: 210kbit}
  - {at: 22900ms, for: 5s, type: clock, nodes: [6], drift_ppm: -887}
  - {at: 8772ms, for: 7s, type: partition, groups: [[0], ["1-6"]]}
  - {at: 12200ms, for: 8500ms, type: partition, groups: [[2], [1, 6], [0, "3-5"]]}
