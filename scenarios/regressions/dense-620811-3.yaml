# S7: name=session-2 did not answer node=2 (unavailable); all 12 calls since time_ns=18340736457 had failed although a quorum had been well connected, with no new fault since time_ns=17961694113
seed: 3
version: 1
name: small
duration: 56s
cluster: {nodes: 3, machines: 3}
network: {latency: 4581us, jitter: 1468us}
config: {ownership.policy: available}
workload: {actors: 6, rate: 1.5}
expect: [outage, overload]
faults:
  - {at: 11580ms, for: 34704ms, type: delay, latency: 2397ms, jitter: 778ms, from: [0]}
  - {at: 5806ms, type: leave, nodes: [2], restart_after: 1447ms}
  - {at: 8768ms, type: crash, nodes: [1, 2], restart_after: 173ms, disk: empty}
