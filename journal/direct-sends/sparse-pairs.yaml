name: sparse-pairs
duration: 45s
cluster: {nodes: 24, machines: 6, node_cores: 4}
config: {link.router_threshold: 2000}
workload:
  actors: 180000
  lifetime: 30m
  rate: 500
  ramp: 30s
  payload: 100B
  match: {size: 8, tick_rate: 0.2, placement: explicit}
