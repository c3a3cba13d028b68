# 120 machines of 32 cores in three zones, with 200,000 replicated states of 4 KiB, a thinned rate and links of 1 Gbit/s.
# One zone is lost and returns empty. Another is lost 67 s after the first, which loses states unless all have their copies again.
name: launch-night
duration: 90s
cluster: {nodes: 3840, machines: 120, zones: 3, node_cores: 32}
network: {bandwidth: 1Gbit}
workload:
  actors: 200000
  rate: 0.2
  match: {size: 1, tick_rate: 0.01, placement: explicit, replicated: true, state_size: 4KiB}
faults:
  - {at: 3s, type: crash, nodes: {zones: [0]}, restart_after: 15s, disk: empty}
  - {at: 70s, type: crash, nodes: {zones: [1]}}
