# P5: name=session-8 did not answer node=12 (unknown); the last fault had been over 30 s before, at time_ns=33698184134
version: 1
name: small
seed: 3847
duration: 67s
cluster: {nodes: 14, machines: 4}
network: {latency: 3450us, jitter: 358us, loss: 0.03}
workload: {actors: 17, rate: 10, zipf: 1.2}
faults:
  - {at: 11s, for: 22s, type: delay, from: ["0-1", "6-7", 11, 13], latency: 500ms, jitter: 3070ms}
