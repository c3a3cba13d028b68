# S6: name=session-5 did not answer node=2 (unknown); 1 requests on this path that began in one second ended as unknown during a planned move
version: 1
name: replicated-move-behind-routers
seed: 39000018822
duration: 80s
cluster: {nodes: 13, machines: 4}
config: {cluster.max_pause: 1000ms, link.router_threshold: 0}
workload: {actors: 48, lifetime: 40s, rate: 3, lookup_rate: 0.5, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 9640ms, for: 4s, every: 1500ms, type: pause, nodes: {random: 1}, length: 1s}
  - {at: 12453ms, for: 5447ms, type: delay, latency: 210ms, jitter: 6ms}
  - {at: 18638ms, type: max_pause, nodes: {random: 1}, value: 300ms}
  - {at: 18980ms, type: max_pause, nodes: {random: 1}, value: 1s}
  - {at: 19050ms, for: 1923ms, type: partition, groups: [[4], ["5-6", "10-12"], ["0-3", "7-9"]]}
  - {at: 21586ms, for: 4s, every: 1500ms, type: pause, nodes: {random: 1}, length: 1s}
  - {at: 18857ms, for: 1125ms, type: store_stall}
  - {at: 19183ms, for: 7790ms, type: store_stall}
  - {at: 19403ms, for: 25090ms, type: store_stall}
