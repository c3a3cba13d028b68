# P5: name=session-218 did not answer node=11 (unknown); the last fault had been over 30 s before, at time_ns=12458184134
version: 1
name: small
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
