# S6: 3 requests that began in this second ended as unknown during a planned move
version: 1
name: small
seed: 65000005750
duration: 78s
cluster: {nodes: 9, machines: 3}
network: {latency: 3379us, jitter: 34us}
config: {link.router_threshold: 0, membership.gossip_queue_limit: 17, registry.reclaim_window: 3s, registry.transfer_rate: 127KiB, routing.cache_size: 8}
workload: {actors: 18, lifetime: 129s, rate: 43.5, lookup_rate: 4.25, zipf: 0.8, local_share: 1, relay: {pairs: 15, rate: 14.75, stop_share: 0.05, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 5016ms, type: leave, nodes: [1, "4-6"], restart_after: 1860ms}
  - {at: 6876ms, for: 23523ms, type: slow, nodes: [1, "4-6"], factor: 16}
  - {at: 28491ms, for: 13010ms, type: delay, latency: 0s, jitter: 79ms}
  - {at: 28491ms, for: 13010ms, every: 536ms, type: leave, nodes: {random: 1}, restart_after: 823ms}
  - {at: 29335ms, type: leave, nodes: [7], restart_after: 5896ms}
