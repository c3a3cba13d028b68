# For 40 real machines. Every fault is applied from outside; docs/reference/socket-runs.md says how.
name: fleet-machine-faults
duration: 330s
cluster: {nodes: 1200, machines: 40}
workload: {actors: 3000000, lifetime: 33m, rate: 50, lookup_rate: 1, zipf: 0.8, payload: 100B}
faults:
  - {at: 40s, type: crash, nodes: {machines: [7]}, restart_after: 110s, disk: empty, external: true}
  - {at: 70s, type: clock, nodes: {machines: [9]}, wall_step: -1h, external: true}
  - {at: 190s, for: 94s, type: partition, groups: [["0-599"], ["600-1199"]], external: true}
