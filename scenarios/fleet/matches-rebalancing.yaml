# One machine is away for 40 s and two restart in turn, while 1% of the matches tick ten times as fast.
# The run ends 60 s after the last start, so load_max_over_mean shows how far balancing has come by then.
# It scales like matches.yaml, from four machines on.
name: fleet-matches-rebalancing
duration: 240s
cluster: {nodes: 1200, machines: 40}
workload:
  actors: 3000000
  lifetime: 30m
  rate: 500
  ramp: 2m
  payload: 100B
  match: {size: 8, tick_rate: 6, placement: explicit, fast_share: 0.01}
faults:
  - {at: 125s, type: leave, nodes: {machines: [1]}, restart_after: 40s}
  - {at: 169s, type: leave, nodes: {machines: [2]}, restart_after: 3s}
  - {at: 177s, type: leave, nodes: {machines: [3]}, restart_after: 3s}
