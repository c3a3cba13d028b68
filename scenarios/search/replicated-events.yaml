# For `search --nodes 3..20`: as events.yaml, with replicated topics too.
name: replicated-events
duration: 20s
cluster: {nodes: 5}
workload:
  actors: 20
  rate: 2
  inputs: {clients: 1, rate: 5, subscribers: 24, replicated: true}
