# A leader counted the polls that its own link lost as silence.
version: 1
name: lossy-leader-evicts
seed: 1431
duration: 29s
cluster: {nodes: 4, machines: 4}
network: {latency: 838us, jitter: 776us, loss: 0.03}
workload: {actors: 283, rate: 11.5, lookup_rate: 2.75}
faults:
  - {at: 7208ms, for: 6654ms, type: loss, from: [0, 2], rate: 0.25}
  - {at: 10031ms, type: leave, nodes: [0], restart_after: 8283ms}
  - {at: 14726ms, type: partition, groups: [[2], ["0-1"]]}
  - {at: 22035ms, for: 10s, type: loss, from: [2], rate: 0.78}
