# S5: node=0 name=workload-account-18: the entry=6 (FIRE_REMINDER) has not run without a message
version: 1
name: accounts
seed: 9781000336
duration: 29s
cluster: {nodes: 2, machines: 2}
workload: {accounts: {names: 48, rate: 8, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 1s, type: leave, nodes: [1], restart_after: 400ms, force: true}
  - {at: 4s, type: crash, nodes: [1], restart_after: 100ms}
  - {at: 13s, type: leave, nodes: [1], restart_after: 1s, force: true}
  - {at: 14s, for: 15s, type: slow, nodes: [1], factor: 298}
  - {at: 5s, type: leave, nodes: all, restart_after: 7s, force: true, timeout: 142ms}
