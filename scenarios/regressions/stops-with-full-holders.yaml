# Nodes stop again before they have joined, and keep their final views.
version: 1
name: stops-with-full-holders
seed: 8200050203
duration: 15s
cluster: {nodes: 10, machines: 10}
config: {replication.max_copy_size: 3KiB}
workload: {actors: 48, lifetime: 40s, rate: 3, lookup_rate: 0.5, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 0s, for: 5517ms, every: 1522ms, type: leave, nodes: {random: 5}, restart_after: 261ms, force: true}
  - {at: 492ms, type: leave, nodes: [0, "2-3", 6, 9], restart_after: 614ms, force: true, timeout: 456ms}
