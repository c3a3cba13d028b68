# P4: while all members drained, those that awaited a stalled store had already stopped routing.
version: 1
name: leaving-before-effects-1
seed: 8700204227
duration: 79s
cluster: {nodes: 44, machines: 22}
config: {registry.reclaim_window: 2s, registry.transfer_rate: 196KiB}
workload: {actors: 157, rate: 2.5, lookup_rate: 0.5, zipf: 0.8, local_share: 1, durable_share: 0.2, relay: {pairs: 10, rate: 1.5, idle_timeout: 7ms}}
expect: [outage, overload]
faults:
  - {at: 1851ms, for: 14322ms, every: 1634ms, type: leave, nodes: {random: 13}, restart_after: 1257ms}
  - {at: 9200ms, for: 7562ms, type: store_stall}
  - {at: 15083ms, for: 28838ms, type: store_stall}
  - {at: 16228ms, for: 6172ms, type: store_stall}
