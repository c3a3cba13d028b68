# A notice that was delayed for 9 s was taken for a larger side.
version: 1
name: available-abandons-view-2
seed: 242
duration: 17s
cluster: {nodes: 5, machines: 5}
config: {ownership.policy: available}
workload: {actors: 1, rate: 10}
faults:
  - {at: 2s, type: leave, nodes: [2], restart_after: 4s}
  - {at: 4600ms, for: 10s, type: delay, from: [3], latency: 9s, jitter: 0s}
  - {at: 15s, for: 3s, type: partition, groups: [[0], ["1-4"]]}
  - {at: 14s, type: crash, nodes: [4]}
