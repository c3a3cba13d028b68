name: fixture
duration: 44s
cluster: {nodes: 5, machines: 5}
config: {ownership.policy: available, recording.segment_duration: 30s}
workload: {actors: 20, rate: 50, zipf: 0}
faults:
  - {at: 2s, for: 12s, type: partition, groups: [["0-2"], ["3-4"]]}
  - {at: 18s, type: pause, nodes: [1], length: 6s}
  - {at: 28s, type: crash, nodes: [2], restart_after: 6s, disk: empty}
  - {at: 38s, type: leave, nodes: [4]}
