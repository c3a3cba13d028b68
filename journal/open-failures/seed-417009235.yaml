# S7: name=session-32 did not answer node=2 (unknown); all 82 calls since time_ns=18537516503 had failed although a quorum had been well connected, with no new fault since time_ns=12776690875
version: 1
name: small
seed: 417009235
duration: 95s
cluster: {nodes: 3, machines: 3}
config: {link.router_threshold: 0}
workload: {actors: 17, lifetime: 39s, rate: 28.25, lookup_rate: 7, local_share: 0.3}
expect: [outage, overload]
faults:
  - {at: 3605ms, type: leave, nodes: [1], restart_after: 1420ms}
  - {at: 12549ms, for: 46470ms, type: slow, nodes: [0], factor: 6738}
