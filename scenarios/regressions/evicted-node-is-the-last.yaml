# The last running node had been evicted, and waited 15 s before it founded a side.
version: 1
name: evicted-node-is-the-last
seed: 93002192
duration: 60s
cluster: {nodes: 3, machines: 3}
config: {ownership.policy: available}
workload: {actors: 1, lookup_rate: 3}
expect: [outage, overload]
faults:
  - {at: 1s, type: pause, nodes: [0], length: 24s}
  - {at: 5s, type: crash, nodes: [2]}
  - {at: 23s, type: crash, nodes: [1]}
