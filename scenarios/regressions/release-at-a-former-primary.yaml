# S1: a host that lagged a view freed a moved name at its old primary, which granted it again.
version: 1
name: release-at-a-former-primary
seed: 95001371
duration: 12s
cluster: {nodes: 5, machines: 5}
workload: {actors: 119, lifetime: 28s, rate: 6.5, lookup_rate: 6.5, zipf: 0.8, fan_out: 1, local_share: 0.3, match: {size: 3, tick_rate: 2, placement: place_near}}
expect: [outage, overload]
faults:
  - {at: 3s, for: 16s, type: partition, groups: [[1], [0, 2]]}
  - {at: 3s, type: wire, nodes: [3], max_version: 7}
  - {at: 2946ms, type: leave, nodes: [3], restart_after: 300ms}
  - {at: 4s, for: 5s, type: loss, from: [3], to: [0], rate: 1}
  - {at: 6s, type: wire, nodes: [3], max_version: 6}
  - {at: 6248ms, type: leave, nodes: [3], restart_after: 1s}
  - {at: 10100ms, type: leave, nodes: ["3-4"], restart_after: 600ms}
  - {at: 11300ms, type: leave, nodes: [0]}
  - {at: 11442ms, type: leave, nodes: [2]}
