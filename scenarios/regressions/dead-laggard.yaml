# A lagging member was marked dead by the only node ahead, whose accusation it could not hear.
version: 1
name: dead-laggard
seed: 24561
duration: 47s
cluster: {nodes: 3, machines: 3}
faults:
  - {at: 1s, for: 4s, type: partition, groups: [[0], ["1-2"]]}
  - {at: 3600ms, for: 2500ms, type: partition, groups: [[0], ["1-2"]]}
  - {at: 6s, for: 10700ms, type: partition, groups: [[1], [0, 2]]}
  - {at: 6200ms, for: 4s, type: delay, latency: 2s, jitter: 0s}
  - {at: 13s, type: partition, groups: [[2], ["0-1"]]}
