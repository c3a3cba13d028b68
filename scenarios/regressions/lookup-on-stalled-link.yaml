# P5: name=session-0 did not answer node=4 (unavailable); the last fault had been over 30 s before, at time_ns=42037445049
version: 1
name: small
seed: 83953
duration: 79s
cluster: {nodes: 8, machines: 2}
network: {latency: 8799us, jitter: 114us, loss: 0.03}
workload: {actors: 2, rate: 6, lookup_rate: 3}
faults:
  - {at: 1s, type: leave, nodes: [4, 7], restart_after: 3s}
  - {at: 2s, for: 1s, type: delay, latency: 6s, jitter: 0s}
  - {at: 15s, for: 1s, type: corrupt, from: ["4-7"], rate: 0.48}
  - {at: 17700ms, for: 23400ms, type: partition, groups: [[1, 4, 6], [0, "2-3", 5, 7]]}
  - {at: 19s, type: leave, nodes: [5]}
  - {at: 29970ms, type: leave, nodes: [2, "4-7"], restart_after: 729ms}
  - {at: 30075529us, type: leave, nodes: [0], restart_after: 7127ms}
