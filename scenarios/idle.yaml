# A formed cluster with no actors and no faults, for the cost of the control plane alone.
name: idle
duration: 1m
cluster: {nodes: 1000, machines: 40}
