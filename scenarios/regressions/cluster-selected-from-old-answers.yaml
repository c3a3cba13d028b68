# Every disk was emptied. A node kept selecting the old cluster from answers of an earlier round.
version: 1
name: cluster-selected-from-old-answers
seed: 93000849
duration: 86s
cluster: {nodes: 4, machines: 4}
workload: {actors: 1, lookup_rate: 5}
expect: [outage, overload]
faults:
  - {at: 29s, type: crash, nodes: [0], restart_after: 21ms, disk: stale}
  - {at: 30s, for: 4s, every: 1133ms, type: crash, nodes: {random: 1}, restart_after: 1s, disk: empty}
  - {at: 50s, type: recover, nodes: all, token_floor: 137438953472}
