# P5: name=session-36 did not answer node=0 (unavailable); the last fault had been over 30 s before, at time_ns=5118000000
version: 1
name: only-host-drain
seed: 40000009226
duration: 66s
cluster: {nodes: 2, machines: 2, non_hosts: [1]}
workload: {actors: 5, lifetime: 5s, rate: 5}
expect: [outage, overload]
faults:
  - {at: 5s, type: leave, nodes: [0]}
  - {at: 1s, type: wire, nodes: all, max_version: 7}
