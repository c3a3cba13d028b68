# The last write of a finished actor moved twice during a stall, which the checker took for a lost state.
version: 1
name: finished-actor-moves-in-stall
seed: 9600000205
duration: 41s
cluster: {nodes: 8, machines: 8, non_hosts: [3, 7]}
workload: {actors: 48, lifetime: 40s, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B, state_growth: 457B}}
expect: [outage, overload]
faults:
  - {at: 1479ms, for: 9s, every: 522ms, type: leave, nodes: {random: 1}, restart_after: 1s, force: true}
  - {at: 5799ms, for: 24558ms, type: store_stall}
