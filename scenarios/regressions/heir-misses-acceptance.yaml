# An heir applied a durable message again: its host was cut off before it learned of the store's acceptance.
version: 1
name: heir-misses-acceptance
seed: 1017
duration: 40s
cluster: {nodes: 2, machines: 2}
config: {cluster.max_pause: 300ms}
workload: {accounts: {names: 48, rate: 8, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 8s, for: 14s, type: store_rollback, age: 5180ms}
  - {at: 22s, for: 1s, type: partition, groups: [[0], [1]]}
