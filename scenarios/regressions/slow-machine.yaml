# Four of 16 nodes are overloaded. They stay members, and do not delay the failover of node 5.
name: slow-machine
duration: 50s
cluster: {nodes: 16, machines: 4}
config: {link.router_threshold: 0}
workload: {actors: 4000, rate: 300, zipf: 0, payload: 900B}
faults:
  - {at: 2s, for: 43s, type: slow, nodes: {machines: [3]}, factor: 300}
  - {at: 8s, type: crash, nodes: [5]}
