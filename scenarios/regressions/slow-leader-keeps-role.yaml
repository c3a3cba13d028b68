# A starved leader answers between its long turns, which must not restart its eviction.
version: 1
name: slow-leader-keeps-role
seed: 417009235
duration: 95s
cluster: {nodes: 3, machines: 3}
config: {link.router_threshold: 0}
workload: {actors: 17, lifetime: 39s, rate: 28.25, lookup_rate: 7, local_share: 0.3}
expect: [outage, overload]
faults:
  - {at: 3605ms, type: leave, nodes: [1], restart_after: 1420ms}
  - {at: 12549ms, for: 46470ms, type: slow, nodes: [0], factor: 6738}
