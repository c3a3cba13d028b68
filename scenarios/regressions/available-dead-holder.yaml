# Checker: under the available policy, an activation on a crashed and evicted host no longer holds its name.
version: 1
name: available-dead-holder
seed: 13127
duration: 40s
cluster: {nodes: 2, machines: 2}
config: {ownership.policy: available}
workload: {actors: 1, lookup_rate: 6.5}
faults:
  - {at: 1s, for: 8s, type: slow, nodes: [0], factor: 138}
  - {at: 5s, type: crash, nodes: [1]}
