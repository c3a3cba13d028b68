# P2: observer=7 marked node=19 generation=2 dead 15.080 s after its crash at time_ns=15312184134; expected at most 15 s
version: 1
name: small
seed: 10982
duration: 30s
cluster: {nodes: 22, machines: 22}
workload: {actors: 1, lookup_rate: 0.25}
expect: [outage, overload]
faults:
  - {at: 14800ms, type: crash, nodes: ["0-2", 5, "12-13", "15-16", "18-20"]}
  - {at: 15s, for: 14s, type: delay, latency: 1s, jitter: 0s}
