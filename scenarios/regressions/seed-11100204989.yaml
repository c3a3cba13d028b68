# S7: name=session-5 did not answer node=0 (overloaded); all 1017 calls since time_ns=8826648293 had failed although a quorum had been well connected, with no new fault since time_ns=4665184134
version: 1
name: small
seed: 11100204989
duration: 45s
cluster: {nodes: 4, machines: 2}
network: {latency: 3165us, jitter: 5345us, loss: 0.03}
config: {ownership.policy: exclusive}
workload: {actors: 5, lifetime: 61s, rate: 77, lookup_rate: 7.5, zipf: 0.8, fan_out: 2, local_share: 0.3}
expect: [outage, overload]
faults:
  - {at: 4319ms, type: slow, nodes: [1], factor: 3292}
