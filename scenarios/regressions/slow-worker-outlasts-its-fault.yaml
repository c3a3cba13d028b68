# S10: a simulated worker's turn kept the speed of a slow fault for minutes after that fault had ended.
version: 1
name: slow-worker-outlasts-its-fault
duration: 45s
cluster: {nodes: 3}
workload: {relay: {pairs: 8, rate: 200, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 1s, for: 2s, type: slow, nodes: all, factor: 600}
  - {at: 2s, for: 1s, type: slow, nodes: all, factor: 500}
