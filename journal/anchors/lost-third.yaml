# matches-faults.yaml with a fifth of each node's load, and CPU, network and move budget scaled alike.
name: matches-faults-scaled
duration: 66s
cluster: {nodes: 90, machines: 9, cores: 1}
network: {latency: 1ms, jitter: 500us, bandwidth: 40Mbit, queue: 256KiB, datagram_rate: 5500}
config: {placement.move_rate: 50, link.router_threshold: 1000}
workload:
  actors: 45000
  lifetime: 33m
  rate: 60
  lookup_rate: 1
  zipf: 0.7
  ramp: 40s
  payload: 100B
  match: {size: 8, tick_rate: 4.5, placement: automatic}
faults:
  - {at: 0s, type: slow, nodes: all, factor: 18}
  - {at: 48s, for: 60s, type: partition, groups: [["0-59"], ["60-89"]]}
