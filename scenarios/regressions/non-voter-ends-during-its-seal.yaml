# P5: name=session-19 did not answer node=2 (unavailable); the last fault had been over 30 s before, at time_ns=7084515244
version: 1
name: small
seed: 38000001791
duration: 50s
cluster: {nodes: 3, machines: 3, non_hosts: [0]}
workload: {actors: 23, lookup_rate: 18.25, match: {size: 8, tick_rate: 2, placement: automatic}}
expect: [outage, overload]
faults:
  - {at: 2s, for: 2s, type: loss, rate: 1}
  - {at: 2s, type: leave, nodes: {random: 1}, force: true}
  - {at: 4s, type: crash, nodes: [1], restart_after: 1s}
