# S7: name=session-1 did not answer node=1 (unavailable); all 29 calls since time_ns=2613003330 had failed although a quorum had been well connected, with no new fault since time_ns=1272184134
version: 1
name: small
seed: 151
duration: 20s
cluster: {nodes: 3, machines: 3}
workload: {actors: 2, rate: 2}
expect: [outage, overload]
faults:
  - {at: 1s, type: delay, from: [2], latency: 1s, jitter: 0s}
  - {at: 2s, type: pause, nodes: [2], length: 1s}
  - {at: 3s, for: 1s, every: 875ms, type: leave, nodes: {random: 1}}
