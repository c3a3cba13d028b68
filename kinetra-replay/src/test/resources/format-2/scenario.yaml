version: 1
name: fixture
seed: 1
duration: 40s
cluster: {nodes: 5, machines: 5}
config: {ownership.policy: available, recording.segment_duration: 20s}
workload: {actors: 20, rate: 4, lookup_rate: 1}
faults:
  - {at: 2s, for: 12s, type: partition, groups: [["0-2"], ["3-4"]]}
  - {at: 18s, type: pause, nodes: [1], length: 5s}
  - {at: 25s, type: crash, nodes: [2], restart_after: 6s, disk: empty}
  - {at: 35s, type: leave, nodes: [4]}
