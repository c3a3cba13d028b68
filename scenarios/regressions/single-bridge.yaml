# Two majorities share one node, which random helpers missed for a whole eviction timeout.
version: 1
name: single-bridge
seed: 5508
duration: 35s
cluster: {nodes: 13, machines: 10}
network: {latency: 90us, jitter: 16us, loss: 0.03}
workload: {actors: 1, lookup_rate: 1}
faults:
  - {at: 27s, type: partition, groups: [[4, "6-7", 9, "11-12"], ["0-3", 8, 10]]}
