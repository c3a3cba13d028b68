# A side must not wait for a quorum that needs its impaired members.
version: 1
name: available-quorum-needs-delayed-members
seed: 417015112
duration: 88s
cluster: {nodes: 31, machines: 31}
config: {ownership.policy: available}
workload: {actors: 283, lifetime: 18s, rate: 3, lookup_rate: 1, local_share: 0.3, durable_share: 0.2, match: {size: 5, tick_rate: 2, placement: place_near}}
expect: [outage, overload]
faults:
  - {at: 24786ms, for: 7428ms, type: partition, groups: [[4], [9], ["0-3", "5-8", "10-30"]]}
  - {at: 25250ms, for: 8ms, type: partition, groups: [[22], ["3-4", 6, "8-10", "15-16", 20, "23-25", 27, 29]]}
  - {at: 26217ms, for: 26488ms, type: delay, to: [3, 5, "7-8", "10-14", 16, 18, "25-26", 28, 30], latency: 2562ms, jitter: 775ms}
