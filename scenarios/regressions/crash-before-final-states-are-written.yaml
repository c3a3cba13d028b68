# A host crashes after the restart, before it has written its proven final states into the rows.
version: 1
name: crash-before-final-states-are-written
seed: 7351000038
duration: 15s
cluster: {nodes: 2, machines: 2}
workload: {actors: 3, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 10s, type: crash, nodes: [1]}
  - {at: 1s, for: 8s, type: store_stall}
  - {at: 3s, type: leave, nodes: all, restart_after: 1s, force: true, timeout: 2469ms}
