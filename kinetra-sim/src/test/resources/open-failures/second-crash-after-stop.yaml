# S11: name=(untraced) has lost its state, although at most one process, machine or zone at a time has failed since its start at time_ns=-4611686018427387904
version: 1
name: second-crash-after-stop
seed: 9126000032
duration: 21s
cluster: {nodes: 2, machines: 2}
workload: {accounts: {names: 48, rate: 8}}
expect: [outage, overload]
faults:
  - {at: 13s, for: 1s, type: store_failure, nodes: all, mode: saves}
  - {at: 13s, type: leave, nodes: [0], force: true, timeout: 1553ms}
  - {at: 14200ms, type: crash, nodes: [0], restart_after: 600ms}
  - {at: 20s, type: crash, nodes: [0], restart_after: 200ms}
