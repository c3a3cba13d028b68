name: stolen-machines
duration: 4s
cluster: {nodes: 320, machines: 40, node_cores: 8}
network: {latency: 900us}
workload:
  actors: 450000
  lifetime: 30m
  rate: 1875
  ramp: 1500ms
  payload: 100B
  match: {size: 8, tick_rate: 0.1, placement: explicit}
faults:
  - {at: 1s, type: slow, nodes: {machines: [17, 34, 37]}, factor: 4}
  - {at: 1s, type: pause, nodes: {machines: [17]}, length: 9ms, every: 20ms}
  - {at: 1s, type: pause, nodes: {machines: [34]}, length: 27ms, every: 60ms}
  - {at: 1s, type: pause, nodes: {machines: [37]}, length: 90ms, every: 200ms}
