# For 40 real machines. Every fault is applied from outside; docs/reference/socket-runs.md says how.
name: fleet-loss-and-pauses
duration: 615s
cluster: {nodes: 1200, machines: 40}
workload: {actors: 3000000, lifetime: 33m, rate: 20, lookup_rate: 1, zipf: 0.8, payload: 100B}
faults:
  - {at: 0s, for: 615s, type: loss, rate: 0.03, external: true}
  - {at: 10s, for: 10m, every: 50ms, type: pause, nodes: {random: 1}, length: 2s, external: true}
