# A move overtakes the stop of a replicated actor, and its successor finishes it without onStart.
version: 1
name: move-overtakes-stop
seed: 11
duration: 62s
cluster: {nodes: 4, machines: 4, non_hosts: [0, 2]}
workload: {actors: 3, lifetime: 40s, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 0s, for: 28s, type: store_failure, nodes: all, mode: calls}
  - {at: 9s, type: leave, nodes: [1], force: true}
