# S6: name=session-0 did not answer node=5 (unknown); 4 requests on this path that began in one second ended as unknown during a planned move
version: 1
name: small
seed: 74000003458
duration: 85s
cluster: {nodes: 8, machines: 4}
config: {link.router_threshold: 0, ownership.policy: available}
workload: {actors: 478, rate: 15, lookup_rate: 7.5, zipf: 1.2, local_share: 0.3}
expect: [outage, overload]
faults:
  - {at: 15171ms, for: 20532ms, every: 988ms, type: leave, nodes: {random: 1}, restart_after: 537ms}
  - {at: 19250ms, for: 29879ms, type: slow_handler, length: 928ms, busy_share: 0.8}
