name: cores-third
duration: 13s
cluster: {nodes: 48, machines: 6, node_cores: 8}
network: {latency: 1ms, jitter: 500us}
config: {registry.transfer_rate: 10MiB, link.router_threshold: 500}
workload:
  actors: 225000
  lifetime: 33m
  rate: 560
  lookup_rate: 4
  zipf: 0.7
  ramp: 2s
  payload: 100B
  match: {size: 8, tick_rate: 4.5, placement: explicit}
faults:
  - {at: 0s, type: slow, nodes: all, factor: 20}
  - {at: 0s, type: slow, nodes: {machines: [1]}, factor: 1.6}
  - {at: 2500ms, type: crash, nodes: {machines: [4,5]}}
