# S7: name=session-4 did not answer node=4 (unknown); all 15 calls since time_ns=18883128616 had failed although a quorum had been well connected, with no new fault since time_ns=17389184134
seed: 723132
version: 1
name: small
duration: 82s
cluster: {nodes: 7, machines: 7}
network: {latency: 319us, jitter: 16us}
config: {ownership.policy: available}
workload: {actors: 7, rate: 1.5}
expect: [outage, overload]
faults:
  - {at: 11324ms, for: 35385ms, type: delay, latency: 2799ms, jitter: 119ms, from: [1, 5, 2]}
  - {at: 8458ms, for: 3930ms, type: delay, from: [5, 2, 0, 6], latency: 639ms, jitter: 5ms}
  - {at: 8500ms, for: 1588ms, type: delay, from: [6, 4, 1, 0], latency: 6972ms, jitter: 18ms}
  - {at: 12451ms, type: crash, nodes: [0], restart_after: 4637ms, disk: stale}
