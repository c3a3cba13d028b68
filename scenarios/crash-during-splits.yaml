# Splits with 3, 30, 250 and half of the nodes on the small side. A node on each side crashes as the
# split begins, and another on the small side once that side has lost its lease.
name: crash-during-splits
duration: 220s
cluster: {nodes: 1000, machines: 40}
workload: {actors: 100000, rate: 2, lookup_rate: 1, zipf: 0.99, payload: 100B}
faults:
  - {at: 0s, for: 185s, type: loss, rate: 0.05}
  - {at: 5s, for: 30s, type: partition, groups: [["0-2"], ["3-999"]]}
  - {at: 5s, type: crash, nodes: [0, 990]}
  - {at: 18s, type: crash, nodes: [1]}
  - {at: 55s, for: 30s, type: partition, groups: [["0-29"], ["30-999"]]}
  - {at: 55s, type: crash, nodes: [10, 991]}
  - {at: 68s, type: crash, nodes: [11]}
  - {at: 105s, for: 30s, type: partition, groups: [["0-249"], ["250-999"]]}
  - {at: 105s, type: crash, nodes: [100, 992]}
  - {at: 118s, type: crash, nodes: [101]}
  - {at: 155s, for: 30s, type: partition, groups: [["0-499"], ["500-999"]]}
  - {at: 155s, type: crash, nodes: [300, 993]}
  - {at: 168s, type: crash, nodes: [301]}
