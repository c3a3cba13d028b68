# A new view erased the record that the leader had just been cut off.
version: 1
name: cut-leader-counts-silence
seed: 2953
duration: 13s
cluster: {nodes: 6, machines: 6}
workload: {actors: 3, lookup_rate: 1.5}
faults:
  - {at: 1s, for: 4s, type: loss, from: ["0-1"], rate: 1}
  - {at: 11400ms, for: 1300ms, type: partition, groups: [[2], ["0-1", "3-5"]]}
  - {at: 12500ms, type: pause, nodes: [5], length: 1s}
  - {at: 5800ms, type: leave, nodes: [4], restart_after: 6s}
