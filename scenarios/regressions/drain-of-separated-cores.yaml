# S6: the drain that began at time_ns=4342184134 failed, although another node could have taken its actors: another core cannot drain
version: 1
name: cores
seed: 41000004603
duration: 34s
cluster: {nodes: 5, machines: 4, node_cores: 4}
workload: {actors: 3}
expect: [outage, overload]
faults:
  - {at: 1s, type: partition, groups: [[1], [0, "2-4"]]}
  - {at: 4s, type: leave, nodes: [0]}
