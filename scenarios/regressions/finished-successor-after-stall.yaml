# The successor of a match that has called stop() finishes it after the stall, without onStart.
version: 1
name: finished-successor-after-stall
seed: 8300000052
duration: 42s
cluster: {nodes: 2, machines: 2}
config: {replication.max_copy_size: 4KiB}
workload: {actors: 48, lifetime: 40s, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 1s, for: 3s, every: 1140ms, type: leave, nodes: {random: 1}, restart_after: 300ms, force: true}
  - {at: 2s, for: 30s, type: store_stall}
