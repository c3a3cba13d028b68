# S5: node=1 name=workload-account-35: has entry=21 (PERSIST), which the restored backup lacks
version: 1
name: accounts
seed: 9710000071
duration: 79s
cluster: {nodes: 6, machines: 6, zones: 3}
network: {latency: 66us, jitter: 520us, mtu: 1280}
config: {cluster.max_pause: 300ms, link.router_threshold: 0}
workload: {actors: 10, rate: 1, accounts: {names: 48, rate: 8, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 21756ms, for: 8371ms, type: store_rollback, age: 134ms}
  - {at: 22213ms, type: leave, nodes: all, restart_after: 5580666666ns, force: true, timeout: 149ms}
  - {at: 33234560us, type: crash, nodes: ["2-3"], restart_after: 9784ms}
