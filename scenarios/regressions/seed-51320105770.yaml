# S7: name=session-12 did not answer node=0 (unknown); all 44 calls since time_ns=26707730944 had failed although a quorum had been well connected, with no new fault since time_ns=24222184134
version: 1
name: small
seed: 51320105770
duration: 89s
cluster: {nodes: 6, machines: 3}
network: {latency: 57us, jitter: 436us, mtu: 1280}
config: {link.router_threshold: 0}
workload: {actors: 16, rate: 59.5, lookup_rate: 5.75, payload: 1115B, fan_out: 2, local_share: 0.3}
expect: [outage, overload]
faults:
  - {at: 23918ms, for: 29419ms, type: slow, nodes: [2, 5], factor: 1101}
