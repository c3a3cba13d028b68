# S9: node=3 generation=1 was evicted by view number=4 although it was only overloaded
version: 1
name: slow-handler-on-slow-node
seed: 9126000081
duration: 45s
cluster: {nodes: 4, machines: 2, zones: 2}
workload: {actors: 10, rate: 1, accounts: {names: 48, rate: 8, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 3s, for: 29227ms, type: slow, nodes: [3], factor: 236}
