# Slow hosts are idle after their eviction, which must not let them return at once.
version: 1
name: slow-hosts-return-at-once
seed: 417000061
duration: 90s
cluster: {nodes: 48, machines: 48}
workload: {actors: 472, rate: 3, lookup_rate: 3, zipf: 0.8, local_share: 0.3, durable_share: 0.2}
expect: [outage, overload]
faults:
  - {at: 12851ms, for: 6776ms, type: loss, from: [23], to: [1, "3-4", 7, "9-10", "15-16", 20, 22, 26, "28-32", 34, "36-38", 41, 43, "45-46"], rate: 1}
  - {at: 13497ms, for: 41436ms, type: slow, nodes: [8, 13, 20, 23, 32, 34], factor: 3028}
