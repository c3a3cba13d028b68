# A leader that has stopped routing must be removed although every other member drains.
version: 1
name: small
seed: 79500000303
duration: 89s
cluster: {nodes: 3, machines: 3}
workload: {actors: 3, rate: 110.5, lookup_rate: 11, local_share: 1, durable_share: 1}
expect: [outage, overload]
faults:
  - {at: 2863ms, type: crash, nodes: [2], restart_after: 1131ms, disk: stale}
  - {at: 3994ms, for: 20084ms, type: slow, nodes: [2], factor: 87}
  - {at: 5034ms, for: 1747ms, type: delay, to: [2], latency: 48ms, jitter: 6ms}
  - {at: 7816ms, type: pause, nodes: [1], length: 9ms}
  - {at: 18040ms, type: crash, nodes: ["0-2"], restart_after: 1ms}
  - {at: 20354ms, type: wire, nodes: [2], max_version: 7}
  - {at: 20354ms, type: leave, nodes: [2], restart_after: 498ms}
  - {at: 20852ms, for: 22529ms, type: slow, nodes: [2], factor: 99}
  - {at: 24016ms, type: wire, nodes: [2], max_version: 6}
  - {at: 24016ms, type: leave, nodes: [2], restart_after: 703ms}
  - {at: 24719ms, for: 28602ms, type: slow, nodes: [2], factor: 26}
  - {at: 26834ms, for: 21227ms, type: partition, groups: [[2], ["0-1"]]}
  - {at: 28875ms, type: wire, nodes: all, max_version: 7}
  - {at: 28875ms, for: 12s, every: 1s, type: wire, nodes: {random: 1}, activate: 7}
  - {at: 28875ms, type: leave, nodes: [0], restart_after: 585ms}
  - {at: 29760ms, type: crash, nodes: [2], restart_after: 4098ms, disk: empty}
  - {at: 30859ms, type: leave, nodes: [1], restart_after: 363ms}
  - {at: 32855ms, type: leave, nodes: [2], restart_after: 224ms}
  - {at: 4957ms, for: 48703ms, type: read_only_disk, nodes: [2]}
