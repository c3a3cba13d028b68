# The faults of cascade.yaml under naive settings: short fixed timeouts, no local health, no check of
# a suspect before its verdict, and slow gossip without priorities. It is expected to fail: live
# nodes are marked dead and evicted.
name: cascade-naive
duration: 90s
cluster: {nodes: 1000, machines: 40}
config:
  membership.probe_timeout: 500ms
  membership.min_verdict_timeout: 3s
  membership.max_verdict_timeout: 3s
  membership.verify_suspicions: false
  membership.local_health: false
  membership.sweep_factor: 0
  membership.gossip_interval: 1s
  membership.gossip_priority: false
  view.eviction_timeout: 1s
workload: {actors: 100000, rate: 2, lookup_rate: 1, zipf: 0.99, payload: 100B}
faults:
  - {at: 0s, for: 30s, type: loss, rate: 0.03}
  - {at: 0s, for: 30s, every: 60ms, type: pause, nodes: {random: 1}, length: 2s}
