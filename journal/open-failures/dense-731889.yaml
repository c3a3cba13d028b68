# S7: name=session-2 did not answer node=3 (unknown); all 12 calls since time_ns=20743517128 had failed although a quorum had been well connected, with no new fault since time_ns=20381184134
seed: 731889
version: 1
name: small
duration: 74s
cluster: {nodes: 4, machines: 4}
network: {latency: 6914us, jitter: 53us, loss: 0.03}
config: {ownership.policy: available}
workload: {actors: 6, rate: 1.5}
expect: [outage, overload]
faults:
  - {at: 13745ms, for: 25146ms, type: loss, rate: 1, min_size: 113B, to: [0]}
  - {at: 11795ms, type: crash, nodes: [2, 1], restart_after: 8202ms, disk: empty}
