# S12: node=0 name=workload-account-14: applied entry=0 (CREDIT) twice
version: 1
name: final-state-lacks-acceptance
seed: 78
duration: 15s
cluster: {nodes: 1, machines: 1}
workload: {accounts: {names: 48, rate: 8, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 13s, for: 1s, type: store_rollback, age: 9223ms}
  - {at: 14s, type: leave, nodes: all, restart_after: 1s, force: true, timeout: 110ms}
