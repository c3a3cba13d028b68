# On 0.4.0, the successor of a move was shut down before it had restored.
version: 1
name: replicated
seed: 41000002281
duration: 38s
cluster: {nodes: 13, machines: 3}
workload: {actors: 3, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 4998ms, for: 16s, every: 347ms, type: leave, nodes: {random: 1}, restart_after: 1s, force: true}
  - {at: 6s, for: 22s, type: store_stall}
