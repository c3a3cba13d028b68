# One of four busy machines becomes three times slower, so its matches' ticks alone exceed its capacity.
name: starved
seed: 3
duration: 50s
cluster: {nodes: 40, machines: 4, cores: 1}
network: {latency: 1ms, jitter: 500us, bandwidth: 40Mbit, queue: 256KiB, datagram_rate: 5500}
config: {placement.move_rate: 50, link.router_threshold: 1000}
workload:
  actors: 20000
  lifetime: 100s
  rate: 100
  lookup_rate: 1
  zipf: 0.7
  ramp: 30s
  payload: 100B
  match: {size: 8, tick_rate: 4.5, placement: automatic}
faults:
  - {at: 0s, type: slow, nodes: all, factor: 20}
  - {at: 30s, type: slow, nodes: {machines: [1]}, factor: 3}
  - {at: 30s, every: 1s, type: pause, nodes: {random: 1}, length: 400ms}
