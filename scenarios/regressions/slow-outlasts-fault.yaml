# Fabric: CPU time that was charged under a slow fault must not outlast that fault.
version: 1
name: slow-outlasts-fault
seed: 259
duration: 41s
cluster: {nodes: 2, machines: 2}
faults:
  - {at: 1s, for: 9s, type: slow, nodes: [1], factor: 103}
  - {at: 7s, for: 2s, type: slow, nodes: [1], factor: 1135}
  - {at: 7300ms, for: 1s, type: slow, nodes: [1], factor: 25}
