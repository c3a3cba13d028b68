# For `search`. Processes of four, four, three and three cores; each seed chooses the rest.
name: cores
duration: 30s
cluster: {nodes: 14, machines: 4, node_cores: 4}
