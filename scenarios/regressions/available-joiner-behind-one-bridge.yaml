# A joiner that reaches one member must not be admitted and then evicted for its paths.
version: 1
name: small
seed: 8701604837
duration: 78s
cluster: {nodes: 20, machines: 10}
config: {ownership.policy: available}
workload: {actors: 27, lifetime: 8s, rate: 0.75, lookup_rate: 0.25, zipf: 1.2}
expect: [outage, overload]
faults:
  - {at: 3885ms, for: 1895ms, type: partition, groups: [[2, 9, 12, 16], ["0-1", "3-6", 10, 13, 15]]}
  - {at: 4591ms, for: 4151ms, type: partition, groups: [[2, 9, 12, 16], ["0-1", 3, "5-8", "10-11", 15, "17-19"], [4, "13-14"]]}
  - {at: 18357ms, for: 23700ms, type: partition, groups: [[2, "9-12", "14-16", "18-19"], [1, "3-8", 13, 17]]}
  - {at: 19073ms, for: 8749ms, type: partition, groups: [[2, 9, 12, 16], ["0-1", "3-8", "10-11", "13-15", "17-19"]]}
  - {at: 21844ms, for: 1203ms, type: partition, groups: [[2, 9, 12, 16], ["0-1", "3-8", "10-11", "13-15", "17-19"]]}
