# After an acceptance, the older copy of a stopped holder replaced a complete row with confirmed saves.
version: 1
name: holder-copy-precedes-accepted-row
seed: 47
duration: 25s
cluster: {nodes: 3, machines: 3}
workload: {accounts: {names: 48, rate: 8, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 5300ms, for: 4s, every: 1183ms, type: leave, nodes: {random: 2}, restart_after: 100ms}
  - {at: 6s, type: pause, nodes: [0], length: 100ms}
  - {at: 7700ms, type: leave, nodes: all, restart_after: 1s, force: true, timeout: 249ms}
  - {at: 14s, for: 4s, type: store_rollback, age: 372ms}
