# S2: node=0 generation=1 was evicted by view number=4 although it had been healthy for 10 s
version: 1
name: small
seed: 750338
duration: 11s
cluster: {nodes: 7, machines: 7}
config: {ownership.policy: available}
workload: {actors: 16, rate: 33, lookup_rate: 3.25, match: {size: 8, tick_rate: 12, placement: automatic}}
expect: [outage, overload]
faults:
  - {at: 8s, type: leave, nodes: ["5-6"]}
  - {at: 8584ms, for: 7s, type: loss, to: [2], rate: 0.92}
