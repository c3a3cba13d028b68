# Replicated matches in three zones. One zone crashes and returns empty, and 60 s later another is
# cut off. No match may lose a confirmed tick, or be refused (S11).
name: replicated-zone-loss
duration: 125s
cluster: {nodes: 12, machines: 6, zones: 3}
workload:
  actors: 120
  rate: 2
  match: {size: 3, tick_rate: 2, placement: explicit, replicated: true}
faults:
  - {at: 5s, type: crash, nodes: {zones: [0]}, restart_after: 15s, disk: empty}
  - {at: 75s, for: 10s, type: partition, groups: [{zones: [1]}, {zones: [0, 2]}]}
