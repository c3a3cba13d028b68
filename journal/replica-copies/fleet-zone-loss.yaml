# "A zone of 400 members" in ../replica-copies.md.
name: fleet-zone-loss
duration: 60s
cluster: {nodes: 1200, machines: 120, zones: 3}
workload:
  actors: 24000
  rate: 0.5
  match: {size: 3, tick_rate: 0.05, placement: none, replicated: true}
faults:
  - {at: 6s, type: crash, nodes: {zones: [0]}, restart_after: 14s, disk: empty}
