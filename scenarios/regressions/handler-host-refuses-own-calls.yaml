# S9: in the next 25 s, 8 of the 3225 traced requests between nodes that were neither slow nor returning failed
version: 1
name: small
seed: 81000002002
duration: 30s
cluster: {nodes: 6, machines: 6}
workload: {actors: 36, lifetime: 9s, rate: 21.5}
faults:
  - {at: 5s, for: 20s, type: slow_handler, length: 151ms, busy_share: 0.6}
