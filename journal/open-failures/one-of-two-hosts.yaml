# S11: name=session-3 has lost its state, although at most one process, machine or zone at a time has failed since its start at time_ns=417979607
version: 1
name: replicated
seed: 38000003912
duration: 110s
cluster: {nodes: 4, machines: 4, zones: 2}
workload: {actors: 12, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 1400ms, type: leave, nodes: {random: 2}}
  - {at: 2s, type: crash, nodes: [3], restart_after: 71s}
