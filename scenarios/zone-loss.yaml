# Three zones. The leader's zone crashes and returns empty, and then another is cut off.
name: zone-loss
duration: 70s
cluster: {nodes: 36, machines: 9, zones: 3}
workload: {actors: 3600, rate: 20, lookup_rate: 2}
faults:
  - {at: 5s, type: crash, nodes: {zones: [0]}, restart_after: 15s, disk: empty}
  - {at: 35s, for: 10s, type: partition, groups: [{zones: [1]}, {zones: [0, 2]}]}
