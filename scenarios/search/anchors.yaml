# For `search --nodes 3..30`: short matches, whose sessions start beside them throughout the faults.
name: anchors
duration: 25s
cluster: {nodes: 5}
workload:
  actors: 120
  lifetime: 10s
  rate: 10
  lookup_rate: 2
  zipf: 0.8
  local_share: 0.3
  match: {size: 3, tick_rate: 4, placement: explicit}
