# The read-only disk of a former member must not block the recovery of a view of one.
version: 1
name: small
seed: 74000004625
duration: 87s
cluster: {nodes: 3, machines: 3}
workload: {actors: 34, lifetime: 11s, rate: 17.25, lookup_rate: 8.5, zipf: 1.2, local_share: 1}
expect: [outage, overload]
faults:
  - {at: 4998ms, type: leave, nodes: [0], restart_after: 4248ms}
  - {at: 5524ms, for: 9535ms, type: loss, rate: 0.43}
  - {at: 5524ms, for: 9535ms, every: 620ms, type: leave, nodes: {random: 1}, restart_after: 1171ms}
  - {at: 5538ms, for: 3087ms, type: loss, to: [0], rate: 1}
  - {at: 5630ms, for: 1340ms, type: loss, from: ["0-2"], rate: 1}
  - {at: 14352ms, for: 332ms, type: loss, from: [0, 2], to: ["0-2"], rate: 1}
  - {at: 1240ms, for: 50422ms, type: read_only_disk, nodes: [0]}
