# S11: name=(untraced) has lost its state, although at most one process, machine or zone at a time has failed since its start at time_ns=-4611686018427387904
version: 1
name: accounts
seed: 9720000259
duration: 61s
cluster: {nodes: 2, machines: 2}
network: {latency: 112us, jitter: 3228us}
config: {link.router_threshold: 0, membership.gossip_queue_limit: 3, registry.transfer_rate: 917KiB, replication.max_copy_size: 4KiB}
workload: {actors: 10, rate: 1, accounts: {names: 48, rate: 8, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 5154ms, type: pause, nodes: {random: 1}, length: 1222ms}
  - {at: 5177ms, for: 19838ms, type: slow_handler, length: 908ms, busy_share: 0.5}
  - {at: 5234ms, type: crash, nodes: [0], restart_after: 63ms, witnessed: true}
  - {at: 5517ms, for: 10409ms, every: 391ms, type: leave, nodes: {random: 1}, restart_after: 95ms}
  - {at: 5698ms, type: pause, nodes: {random: 1}, length: 817ms}
  - {at: 5889ms, type: crash, nodes: [0], restart_after: 4369ms, witnessed: true}
  - {at: 6776ms, for: 2705ms, type: loss, rate: 0.03}
  - {at: 11319ms, for: 14ms, type: store_stall}
  - {at: 15255125us, type: crash, nodes: [0], restart_after: 6601ms}
