# P5: 30.0 s after the last fault at time_ns=57670571891, node=0 has no view
version: 1
name: recovery-by-stopping-nodes
seed: 40000010281
duration: 130s
cluster: {nodes: 4, machines: 4}
workload: {actors: 48, lifetime: 40s, rate: 3, lookup_rate: 0.5, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 8019ms, type: leave, nodes: ["2-3"], restart_after: 860ms, force: true}
  - {at: 9097ms, for: 9579ms, type: partition, groups: [["0-1"], ["2-3"]]}
  - {at: 12957ms, for: 12s, every: 1s, type: wire, nodes: {random: 1}, activate: 6}
  - {at: 13263ms, type: crash, nodes: [1], restart_after: 169ms, disk: empty, witnessed: true}
  - {at: 14283ms, type: crash, nodes: [0], restart_after: 1ms, disk: empty, witnessed: true}
  - {at: 15104ms, for: 4562ms, type: partition, groups: [[0], [1], ["2-3"]]}
  - {at: 16625ms, type: leave, nodes: [3], restart_after: 866ms, force: true}
  - {at: 18169ms, type: leave, nodes: [2], restart_after: 600ms, force: true}
  - {at: 52293ms, type: recover, nodes: all, token_floor: 618475290624}
