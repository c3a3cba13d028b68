# S6: in a planned move, activation=0:278593083887 of name=session-45 handed over its state, but no activation began with it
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
