# A side that still had the other among its members never compared itself with it.
version: 1
name: available-fork-not-merged
seed: 3514
duration: 10s
cluster: {nodes: 8, machines: 8}
config: {ownership.policy: available}
workload: {actors: 20, rate: 1.75, zipf: 0.8}
faults:
  - {at: 1600ms, type: pause, nodes: ["1-5"], length: 4700ms}
  - {at: 8s, type: pause, nodes: [5], length: 3s}
