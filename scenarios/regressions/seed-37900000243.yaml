# S7: name=session-30 did not answer node=11 (unknown); all 10 calls since time_ns=7429161363 had failed although a quorum had been well connected, with no new fault since time_ns=15043184134
version: 1
name: small
seed: 37900000243
duration: 71s
cluster: {nodes: 22, machines: 22}
config: {link.router_threshold: 0, ownership.policy: available}
workload: {actors: 1412, rate: 4.25, lookup_rate: 4.25, zipf: 0.8, local_share: 0.3}
expect: [outage, overload]
faults:
  - {at: 13747ms, type: crash, nodes: ["3-4", "6-7", "9-10", 12, 14, "16-17", 21], restart_after: 6040ms}
  - {at: 14491ms, type: slow, nodes: [9], factor: 469}
  - {at: 6435ms, for: 28909ms, type: blocked_port, to: [3], port: data}
