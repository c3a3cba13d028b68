# S5: node=0 name=workload-account-27: has entry=2 (THROW_AT_NEXT_START), which the restored backup lacks
version: 1
name: accounts
seed: 9710000177
duration: 58s
cluster: {nodes: 6, machines: 6, non_hosts: ["2-3", 5]}
network: {latency: 4499us, jitter: 50us, mtu: 1280}
config: {registry.reclaim_window: 4s, registry.transfer_rate: 98KiB}
workload: {actors: 10, rate: 1, accounts: {names: 48, rate: 8}}
expect: [outage, overload]
faults:
  - {at: 3759ms, for: 18604ms, type: store_rollback, age: 820ms}
  - {at: 4601ms, type: leave, nodes: all, restart_after: 12402666666ns, force: true, timeout: 477ms}
  - {at: 22458897us, type: crash, nodes: [1], restart_after: 333ms, disk: stale}
