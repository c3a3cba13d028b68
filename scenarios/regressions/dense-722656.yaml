# S7: name=session-1 did not answer node=3 (unavailable); all 21 calls since time_ns=14601102414 had failed although a quorum had been well connected, with no new fault since time_ns=14084184134
seed: 722656
version: 1
name: small
duration: 77s
cluster: {nodes: 9, machines: 9}
network: {latency: 265us, jitter: 94us}
config: {ownership.policy: available}
workload: {actors: 9, rate: 1.5}
expect: [outage, overload]
faults:
  - {at: 13683ms, for: 28151ms, type: delay, latency: 2301ms, jitter: 15ms, from: [4, 6]}
  - {at: 8341ms, type: pause, nodes: [6, 1, 4, 7, 5, 0], length: 2164ms}
