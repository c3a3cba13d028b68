name: cores-return
duration: 50s
cluster: {nodes: 48, machines: 6, node_cores: 8}
network: {latency: 1ms, jitter: 500us}
config: {link.router_threshold: 100, placement.move_rate: 50}
workload:
  actors: 43200
  lifetime: 33m
  rate: 100
  zipf: 0.7
  ramp: 2s
  payload: 100B
  match: {size: 8, tick_rate: 4.5, placement: explicit}
faults:
  - {at: 3s, type: crash, nodes: {machines: [4, 5]}, restart_after: 8s, disk: empty}
  - {at: 0s, for: 50s, every: 600ms, type: pause, nodes: {machines: [1]}, length: 250ms}
