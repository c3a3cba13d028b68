# P3: node=0 restarted with generation=21636; expected more than its earlier generation=25969
version: 1
name: stale-disk-of-single-node
seed: 9111000016
duration: 28s
cluster: {nodes: 1, machines: 1}
workload: {accounts: {names: 48, rate: 8, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 1s, for: 6s, every: 1863ms, type: leave, nodes: {random: 1}, restart_after: 1s}
  - {at: 27s, type: crash, nodes: [0], restart_after: 1s, disk: stale}
