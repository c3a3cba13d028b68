# A member of an earlier view, which had been evicted since, counted towards a quorum and blocked the recovery.
version: 1
name: evicted-member-blocks-recovery
seed: 720004
duration: 51s
cluster: {nodes: 3, machines: 3}
expect: [outage, overload]
faults:
  - {at: 1s, for: 9s, type: partition, groups: [[1], [0, 2]]}
  - {at: 10s, for: 10s, type: partition, groups: [["0-1"], [2]]}
  - {at: 18s, type: crash, nodes: [0], restart_after: 1s}
