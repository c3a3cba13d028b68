# For `search` at fleet size. Each seed chooses the network, policy, workload and faults.
name: fleet
duration: 30s
cluster: {nodes: 1000, machines: 40}
