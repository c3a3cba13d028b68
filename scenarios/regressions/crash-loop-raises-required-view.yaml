# S7: name=session-1 did not answer node=8 (unavailable); all 24 calls since time_ns=21941184134 had failed although a quorum had been well connected, with no new fault since time_ns=37791184134
version: 1
name: crash-loop-raises-required-view
seed: 40000004384
duration: 39s
cluster: {nodes: 19, machines: 3, non_hosts: [0, 2, "4-5", "7-10", "12-13", "15-18"]}
network: {latency: 4259us, jitter: 106us, mtu: 1280}
workload: {actors: 47, rate: 3.25}
expect: [outage, overload]
faults:
  - {at: 18192ms, for: 21s, every: 1585ms, type: crash, nodes: {random: 1}, restart_after: 2s}
