# For `search`: the matches of replicated.yaml on four processes of two cores.
name: replicated-cores
duration: 20s
cluster: {nodes: 8, machines: 4, node_cores: 2}
workload:
  actors: 48
  lifetime: 40s
  rate: 3
  lookup_rate: 0.5
  match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}
