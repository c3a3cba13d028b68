# P4: name=session-7 did not answer node=13 (unavailable); every call since time_ns=15870443035 had failed although activation=5:549755813894 ran on a healthy host
version: 1
name: small
seed: 43389
duration: 31s
cluster: {nodes: 14, machines: 7}
workload: {actors: 16, rate: 2.25, lookup_rate: 0.75, payload: 1382B}
faults:
  - {at: 2400ms, for: 3s, type: loss, from: [2], rate: 1, min_size: 919B}
  - {at: 5s, type: leave, nodes: [0, 7, 11], restart_after: 1s}
  - {at: 6s, for: 3s, type: loss, from: [2], rate: 1}
  - {at: 14s, for: 15s, every: 312ms, type: crash, nodes: [7, 11], restart_after: 1200ms}
  - {at: 9100ms, type: crash, nodes: [2]}
