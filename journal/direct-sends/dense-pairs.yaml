name: dense-pairs
duration: 45s
cluster: {nodes: 24, machines: 3, node_cores: 8}
config: {link.router_threshold: 2000}
workload:
  actors: 180000
  lifetime: 30m
  rate: 1450
  ramp: 30s
  payload: 100B
  match: {size: 8, tick_rate: 0.2, placement: explicit}
