# P2: observer=5 had not marked node=0 generation=1 dead 15.300 s after its crash at time_ns=8271184134; expected at most 15 s
version: 1
name: small
seed: 39716
duration: 23s
cluster: {nodes: 7, machines: 7}
faults:
  - {at: 1s, for: 6s, type: delay, from: [2], latency: 7s, jitter: 0s}
  - {at: 1s, type: slow, nodes: [3], factor: 1117}
  - {at: 4s, for: 29s, type: delay, to: [1, 3, 6], latency: 1842ms, jitter: 0s}
  - {at: 7700ms, type: crash, nodes: [0, 4]}
