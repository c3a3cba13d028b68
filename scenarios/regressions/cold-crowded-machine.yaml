# S9: one machine of 15 nodes on one core is slow, and calls to the actors that had moved away from it were refused on their old routes.
seed: 67000000000
duration: 12s
cluster: {nodes: 30, machines: 2, cores: 1}
workload: {actors: 3000, rate: 4000}
faults:
  - {at: 0s, type: slow, nodes: {machines: [1]}, factor: 18}
