# S11: the older of two hosts crashes, and the recovery after its restart must keep the survivor's states and copies.
version: 1
name: one-of-two-hosts
seed: 38000003912
duration: 110s
cluster: {nodes: 4, machines: 4, zones: 2}
workload: {actors: 12, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 1400ms, type: leave, nodes: {random: 2}}
  - {at: 2s, type: crash, nodes: [3], restart_after: 71s}
