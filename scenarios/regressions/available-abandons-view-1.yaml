# A deaf node's notice of an older, larger view dissolved the side that had evicted it.
version: 1
name: available-abandons-view-1
seed: 150
duration: 32s
cluster: {nodes: 23, machines: 6}
config: {ownership.policy: available}
workload: {actors: 1945, lifetime: 22s, lookup_rate: 1}
faults:
  - {at: 17s, for: 6500ms, type: loss, to: ["0-5"], rate: 1}
  - {at: 18s, type: leave, nodes: ["10-11", 15, 17, 20, 22], restart_after: 1ms}
  - {at: 28s, for: 9s, type: loss, to: ["6-10"], rate: 1}
  - {at: 27s, type: crash, nodes: [1]}
