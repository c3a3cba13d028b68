name: requests
duration: 8s
cluster: {nodes: 320, machines: 40, node_cores: 8}
network: {latency: 900us}
workload:
  actors: 900000
  lifetime: 30m
  rate: 1875
  ramp: 2s
  payload: 100B
  match: {size: 8, tick_rate: 1, placement: explicit}
