# S7: name=session-2 did not answer node=2 (unknown); all 71 calls of that node since time_ns=43611030649 had failed although a quorum had been well connected, with no new fault since time_ns=60740184134
version: 1
name: small
seed: 74000004621
duration: 105s
cluster: {nodes: 3, machines: 3}
network: {latency: 317us, jitter: 666us, loss: 0.03, mtu: 1280}
config: {ownership.policy: available}
workload: {actors: 6, lifetime: 197s, rate: 84.25, lookup_rate: 8.25, payload: 1719B, local_share: 0.3}
expect: [outage, overload]
faults:
  - {at: 400ms, for: 7554ms, type: corrupt, rate: 0.37}
  - {at: 11755ms, type: leave, nodes: [1], restart_after: 28196ms}
  - {at: 18715ms, for: 41724ms, type: delay, from: [0], to: [1], latency: 3219ms, jitter: 454ms}
  - {at: 28960ms, for: 17468ms, every: 5368ms, type: pause, nodes: [1], length: 543ms}
  - {at: 42869685us, for: 26679ms, type: delay, from: [0], latency: 898ms, jitter: 2ms}
