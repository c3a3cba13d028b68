# S7: name=session-12 did not answer node=62 (unknown); all 37 calls since time_ns=2861508489 had failed although a quorum had been well connected, with no new fault since time_ns=2792184134
version: 1
name: idle-minority-behind-size-filter
seed: 76000000000
duration: 60s
cluster: {nodes: 140, machines: 140}
workload: {actors: 20, rate: 0.5, payload: 500B}
expect: [outage, overload]
faults:
  - {at: 2s, for: 23s, type: loss, from: ["0-83"], to: ["84-139"], rate: 1, min_size: 165B}
