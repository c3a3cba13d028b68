# S2: node=21 generation=3 was evicted by view number=5 although it had been healthy for 10 s
version: 1
name: small
seed: 417029211
duration: 93s
cluster: {nodes: 41, machines: 2}
config: {ownership.policy: available}
workload: {actors: 195, lifetime: 11s, rate: 3, lookup_rate: 0.75, zipf: 1.2, durable_share: 0.2}
expect: [outage, overload]
faults:
  - {at: 24405ms, for: 33398ms, type: loss, from: [8], rate: 0.93}
  - {at: 27429ms, for: 5586ms, type: partition, groups: [["21-40"], ["0-20"]]}
