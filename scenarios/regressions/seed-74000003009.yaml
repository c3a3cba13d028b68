# Jitter of 462 ms must not pass for a queue in the network.
version: 1
name: small
seed: 74000003009
duration: 86s
cluster: {nodes: 11, machines: 11}
config: {membership.gossip_queue_limit: 2, ownership.policy: available, registry.reclaim_window: 1s}
workload: {actors: 400, lifetime: 21s, rate: 2, lookup_rate: 2, zipf: 1.2, fan_out: 2, local_share: 1, match: {size: 1, tick_rate: 2, placement: place_near}, relay: {pairs: 33, rate: 3.75, stop_share: 0.5, parallel: true}, alarm: {names: 4, rate: 13, failure_share: 0.2, idle_timeout: 3500ms, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 259ms, for: 24061ms, type: partition, groups: [[0, 10], ["1-9"]]}
  - {at: 1840ms, type: crash, nodes: [10], restart_after: 18324ms}
  - {at: 14666ms, type: pause, nodes: ["0-2", 5, 7], length: 4697ms}
  - {at: 15078ms, type: crash, nodes: ["2-5", 10], restart_after: 12123ms, disk: stale}
  - {at: 19023ms, type: pause, nodes: [3], length: 1195ms}
  - {at: 23165ms, type: pause, nodes: ["2-5", 10], length: 6881ms}
  - {at: 16190ms, for: 9ms, type: store_stall}
  - {at: 26683ms, for: 24121ms, type: store_stall}
  - {at: 21493796us, type: delay, latency: 1ms, jitter: 462ms}
