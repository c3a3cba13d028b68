# S11: name=(untraced) has lost its state, although at most one process, machine or zone at a time has failed since its start at time_ns=-4611686018427387904
version: 1
name: accounts
seed: 9720000170
duration: 78s
cluster: {nodes: 3, machines: 3, zones: 2}
config: {replication.max_copy_size: 15KiB}
workload: {actors: 10, rate: 1, accounts: {names: 48, rate: 8}}
expect: [outage, overload]
faults:
  - {at: 3029ms, type: crash, nodes: [0], restart_after: 1ms, witnessed: true}
  - {at: 14578ms, for: 23281ms, every: 490ms, type: leave, nodes: {random: 1}, restart_after: 4427ms, force: true}
  - {at: 19235ms, for: 4737ms, type: partition, groups: [[1], [0, 2]]}
  - {at: 22975ms, for: 812ms, type: loss, to: [0], rate: 1}
  - {at: 23004ms, type: crash, nodes: ["0-1"], restart_after: 12ms, witnessed: true}
  - {at: 23335ms, for: 6900ms, type: loss, rate: 0.03}
  - {at: 69ms, for: 6753ms, type: store_stall}
  - {at: 8570ms, for: 9771ms, type: store_stall}
  - {at: 12130ms, for: 22ms, type: store_stall}
  - {at: 4529ms, type: wire, nodes: [0], max_version: 7}
  - {at: 4529ms, type: leave, nodes: [0], restart_after: 803ms, force: true}
  - {at: 9496ms, type: wire, nodes: [0], max_version: 6}
  - {at: 9496ms, type: leave, nodes: [0], restart_after: 529ms, force: true}
  - {at: 12052ms, type: wire, nodes: all, max_version: 7}
  - {at: 12052ms, for: 12s, every: 1s, type: wire, nodes: {random: 1}, activate: 7}
  - {at: 12052ms, type: leave, nodes: [1], restart_after: 420ms, force: true}
  - {at: 13857ms, type: leave, nodes: [0], restart_after: 751ms, force: true}
  - {at: 15528ms, type: leave, nodes: [2], restart_after: 153ms, force: true}
  - {at: 13186ms, for: 2349ms, type: store_failure, nodes: all, mode: saves}
  - {at: 14665ms, type: leave, nodes: all, restart_after: 968ms, force: true, timeout: 688ms}
