# A node without states stops while the machine with the quorum is down.
version: 1
name: empty-node-stops-beside-machine-crash
seed: 20
duration: 13s
cluster: {nodes: 6, machines: 2}
workload: {actors: 3, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 2687ms, type: leave, nodes: [4], restart_after: 1s}
  - {at: 2955883us, type: crash, nodes: ["0-2"], restart_after: 1s}
