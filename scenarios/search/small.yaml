# For `search --nodes 3..50`. Each seed chooses the network, policy, workload and faults.
name: small
duration: 30s
cluster: {nodes: 5}
