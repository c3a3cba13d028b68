# S11: name=session-0 has lost its state, although at most one process, machine or zone at a time has failed since its start at time_ns=9363910017
version: 1
name: replicated
seed: 9600000134
duration: 20s
cluster: {nodes: 19, machines: 2}
config: {cluster.max_pause: 400ms}
workload: {actors: 12, lifetime: 40s, rate: 3, lookup_rate: 0.5, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B, state_growth: 252B}}
expect: [outage, overload]
faults:
  - {at: 670ms, for: 8829ms, every: 517ms, type: leave, nodes: {random: 3}, restart_after: 58ms}
  - {at: 3041ms, for: 1600ms, every: 600ms, type: pause, nodes: {random: 1}, length: 400ms}
  - {at: 5396ms, type: crash, nodes: ["0-9"], restart_after: 2568ms}
