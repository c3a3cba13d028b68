# Read-only disks of former members must not block the recovery of a view of one.
version: 1
name: small
seed: 75000004758
duration: 100s
cluster: {nodes: 5, machines: 2}
network: {latency: 93us, jitter: 25us, mtu: 1280}
workload: {actors: 22, lifetime: 26s, rate: 19.25, lookup_rate: 6.25, local_share: 0.3, durable_share: 1, match: {size: 2, tick_rate: 17, placement: place_near}, relay: {pairs: 2, rate: 8.75}, alarm: {names: 4, rate: 8, idle_timeout: 1575ms, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 6350ms, for: 13541ms, every: 704ms, type: leave, nodes: {random: 1}, restart_after: 2518ms}
  - {at: 16199ms, for: 48145ms, type: read_only_disk, nodes: [1, 3]}
