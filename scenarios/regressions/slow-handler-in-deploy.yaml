# S6: name=session-67 did not answer node=4 (unknown); 1 requests on this path that began in one second ended as unknown during a planned move
version: 1
name: small
seed: 74000003984
duration: 64s
cluster: {nodes: 7, machines: 7}
workload: {actors: 76, lifetime: 176s, rate: 15.25, lookup_rate: 7.5, local_share: 1, durable_share: 0.2}
expect: [outage, overload]
faults:
  - {at: 5499ms, for: 18457ms, every: 3161ms, type: leave, nodes: {random: 1}, restart_after: 78ms}
  - {at: 4656ms, for: 24065ms, type: slow_handler, length: 696ms, busy_share: 0.9}
  - {at: 26669ms, for: 1070ms, type: store_stall}
