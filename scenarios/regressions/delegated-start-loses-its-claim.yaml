# S10: the one-way message_id=3-1-19 to name=relay-2 was dropped by node=3 with reason=unavailable (), which no fault explains
version: 1
name: small
seed: 7005056
duration: 65s
cluster: {nodes: 14, machines: 7}
config: {link.router_threshold: 0, ownership.policy: available, registry.reclaim_window: 20s, registry.transfer_rate: 535KiB, routing.cache_size: 16}
workload: {actors: 1172, lifetime: 15s, rate: 8.5, lookup_rate: 4, zipf: 1.2, payload: 3338B, local_share: 0.3, relay: {pairs: 2, rate: 3, stop_share: 0.5, idle_timeout: 8ms, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 8420ms, type: pause, nodes: [6], length: 1862ms}
  - {at: 8959ms, for: 11123ms, type: delay, latency: 0s, jitter: 201ms}
  - {at: 8959ms, for: 11123ms, every: 929ms, type: leave, nodes: {random: 1}, restart_after: 180ms}
  - {at: 20500ms, for: 2817ms, type: corrupt, from: ["0-6", "8-13"], to: [6], rate: 0.02}
  - {at: 22492ms, for: 6780ms, type: partition, groups: [[12], ["1-3", 5, "7-11"]]}
