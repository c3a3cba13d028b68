# P5: a lasting delay applied to each of three routed hops, so redirected calls missed their deadline.
version: 1
name: delay-on-routed-hops-1
seed: 313148
duration: 47s
cluster: {nodes: 48, machines: 4}
config: {link.router_threshold: 0}
workload: {actors: 281, lifetime: 272s, rate: 2.5, lookup_rate: 2.5, local_share: 0.3, durable_share: 1}
expect: [outage, overload]
faults:
  - {at: 3832ms, for: 1865ms, type: partition, groups: [[40, 46], ["0-39", "41-45", 47]]}
  - {at: 6876ms, for: 4845ms, type: bandwidth, rate: 3482kbit}
  - {at: 5061ms, for: 30ms, type: partition, groups: [[0], ["3-5", "7-8", "14-15", 20, "22-24", "26-31", "37-42", "44-47"]]}
  - {at: 9040ms, type: delay, latency: 86ms, jitter: 107ms}
