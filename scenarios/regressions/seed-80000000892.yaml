# A joiner that loses its quorum at once, and then pauses repeatedly, must notice a crash within 15 s.
version: 1
name: small
seed: 80000000892
duration: 81s
cluster: {nodes: 35, machines: 3}
config: {link.router_threshold: 0}
workload: {actors: 174, lifetime: 8s, rate: 3.25, lookup_rate: 0.75, zipf: 1.2, local_share: 0.3, durable_share: 0.2, match: {size: 4, tick_rate: 2, placement: automatic}, relay: {pairs: 32, rate: 5.75, stop_share: 0.05, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 18316ms, type: crash, nodes: [5], restart_after: 4203ms}
  - {at: 22342ms, type: crash, nodes: ["0-11"], restart_after: 12512ms, disk: stale}
  - {at: 22519ms, for: 22972ms, type: slow, nodes: [5], factor: 19}
  - {at: 23321ms, type: bandwidth, rate: 558kbit}
  - {at: 27037ms, for: 595ms, type: bandwidth, rate: 2653kbit}
  - {at: 28762ms, for: 6491ms, every: 1608ms, type: pause, nodes: ["0-11"], length: 1155ms}
  - {at: 9508ms, for: 30ms, type: store_stall}
