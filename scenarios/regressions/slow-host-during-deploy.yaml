# A starved host makes progress in a few seconds, which must not clear its impairment.
version: 1
name: slow-host-during-deploy
seed: 417015135
duration: 94s
cluster: {nodes: 3, machines: 3}
config: {membership.gossip_queue_limit: 3, registry.reclaim_window: 20s, routing.cache_size: 3}
workload: {actors: 26, lifetime: 77s, rate: 44, lookup_rate: 22, zipf: 1.2, payload: 1825B, fan_out: 1, local_share: 1, durable_share: 0.2}
expect: [outage, overload]
faults:
  - {at: 9230ms, for: 6353ms, type: loss, to: [1], rate: 1, min_size: 140B}
  - {at: 10220ms, for: 138ms, type: loss, from: [2], to: [1], rate: 1, min_size: 1005B}
  - {at: 11325ms, for: 1220ms, type: loss, from: [1], to: [0], rate: 1, min_size: 90B}
  - {at: 16202ms, type: wire, nodes: [0, 2], max_version: 7}
  - {at: 16202ms, type: leave, nodes: [0, 2], restart_after: 334ms}
  - {at: 17915ms, type: wire, nodes: [0, 2], max_version: 6}
  - {at: 17915ms, type: leave, nodes: [0, 2], restart_after: 482ms}
  - {at: 20715ms, for: 37474ms, type: slow, nodes: [1], factor: 4491}
  - {at: 21241ms, type: wire, nodes: all, max_version: 7}
  - {at: 21241ms, for: 12s, every: 1s, type: wire, nodes: {random: 1}, activate: 7}
  - {at: 21241ms, type: leave, nodes: [2], restart_after: 678ms}
  - {at: 23350ms, type: leave, nodes: [0], restart_after: 732ms}
  - {at: 25272ms, type: leave, nodes: [1], restart_after: 833ms}
