# S7: a nearly deaf member is the older of two, and is evicted only 10 s after the third one has returned.
version: 1
name: small
seed: 83000000217
duration: 84s
cluster: {nodes: 3, machines: 3}
config: {ownership.policy: available, registry.reclaim_window: 11s, routing.cache_size: 8}
workload: {actors: 5, rate: 41.5, lookup_rate: 41.5, zipf: 1.2, fan_out: 2, local_share: 0.3, durable_share: 1}
expect: [outage, overload]
faults:
  - {at: 15514ms, type: pause, nodes: [0], length: 6335ms}
  - {at: 15894ms, for: 32251ms, type: loss, to: [2], rate: 0.9}
  - {at: 15240ms, for: 1056ms, type: store_stall}
  - {at: 18318ms, for: 1286ms, type: store_stall}
  - {at: 20853ms, for: 6261ms, type: store_stall}
