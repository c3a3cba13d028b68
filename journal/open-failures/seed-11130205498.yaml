# S7: name=session-6 did not answer node=5 (unavailable); all 67 calls since time_ns=7023380103 had failed although a quorum had been well connected, with no new fault since time_ns=6215702810
version: 1
name: small
seed: 11130206094
duration: 83s
cluster: {nodes: 7, machines: 2}
config: {ownership.policy: exclusive}
workload: {actors: 24, rate: 13, lookup_rate: 13, payload: 14868B, local_share: 0.3, durable_share: 1, relay: {pairs: 4, rate: 25.5}}
expect: [outage, overload]
faults:
  - {at: 5841ms, type: loss, to: [2, 6], rate: 0.94}
  - {at: 4039ms, type: loss, from: [0], to: ["0-3"], rate: 1}
  - {at: 7342ms, for: 8024ms, type: store_stall}
  - {at: 9665ms, for: 9338ms, type: store_stall}
  - {at: 26769ms, for: 20415ms, type: store_stall}
