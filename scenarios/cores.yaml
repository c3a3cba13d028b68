# Three processes of four cores each. Each fault hits a whole process.
name: cores
duration: 60s
cluster: {nodes: 12, machines: 3, node_cores: 4}
workload: {actors: 3000, rate: 100, lookup_rate: 10, durable_share: 0.1}
faults:
  - {at: 5s, type: crash, nodes: [0], restart_after: 1s}
  - {at: 15s, type: pause, nodes: [4], length: 6s}
  - {at: 27s, type: leave, nodes: [8], restart_after: 2s}
