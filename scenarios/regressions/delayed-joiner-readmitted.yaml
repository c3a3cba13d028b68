# S7: name=session-150 did not answer node=5 (unavailable); all 8 calls since time_ns=6221812855 had failed although a quorum had been well connected, with no new fault since time_ns=4303184134
version: 1
name: small
seed: 475
duration: 30s
cluster: {nodes: 6, machines: 2}
network: {latency: 173us, jitter: 12us, loss: 0.01}
config: {ownership.policy: available}
workload: {actors: 177, rate: 6.75, lookup_rate: 6.75}
faults:
  - {at: 1s, type: delay, to: [2, 4], latency: 4s, jitter: 0s}
  - {at: 4s, type: crash, nodes: [4], restart_after: 700ms}
