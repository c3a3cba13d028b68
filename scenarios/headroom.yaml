# Four times the fleet: loss, a failed machine and a split at 5,000 nodes. It needs a heap of about 20 GB.
name: headroom
duration: 100s
cluster: {nodes: 5000, machines: 160}
workload: {actors: 12000000, lifetime: 33m, rate: 2, lookup_rate: 1, zipf: 0.99, payload: 100B}
faults:
  - {at: 10s, for: 25s, type: loss, rate: 0.05}
  - {at: 12s, type: crash, nodes: {random: 1}}
  - {at: 20s, type: crash, nodes: {machines: [7]}, restart_after: 15s}
  - {at: 45s, for: 20s, type: partition, groups: [["0-4499"], ["4500-4999"]]}
