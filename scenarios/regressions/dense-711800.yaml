# S7: name=session-4 did not answer node=3 (unavailable); all 9 calls since time_ns=18664829709 had failed although a quorum had been well connected, with no new fault since time_ns=18285184134
seed: 711800
version: 1
name: small
duration: 80s
cluster: {nodes: 4, machines: 4}
network: {latency: 2217us, jitter: 2332us, loss: 0.03}
config: {ownership.policy: available}
workload: {actors: 6, rate: 1.5}
expect: [outage, overload]
faults:
  - {at: 12435ms, for: 31975ms, type: delay, latency: 2191ms, jitter: 10ms, from: [2]}
  - {at: 14888ms, type: crash, nodes: [1], restart_after: 25664ms}
  - {at: 19150ms, type: leave, nodes: [1, 2], restart_after: 106ms}
  - {at: 14920ms, for: 3066ms, type: partition, groups: [[3, 1], [0, 2]]}
