# S7: name=session-24 did not answer node=3 (unavailable); all 65 calls since time_ns=13979244153 had failed although a quorum had been well connected, with no new fault since time_ns=3662375540
version: 1
name: small
seed: 11100204523
duration: 45s
cluster: {nodes: 6, machines: 6}
network: {latency: 7201us, jitter: 2077us, loss: 0.03}
config: {ownership.policy: exclusive}
workload: {actors: 16, lifetime: 42s, rate: 43.25, lookup_rate: 4.25, zipf: 1.2, payload: 1899B, fan_out: 2, local_share: 0.3, durable_share: 0.2}
expect: [outage, overload]
faults:
  - {at: 3173ms, type: slow, nodes: ["4-5"], factor: 1018}
