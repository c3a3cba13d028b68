version: 1
name: replicated
seed: 38000004607
duration: 116500ms
cluster: {nodes: 12, machines: 2, zones: 2}
config: {cluster.max_pause: 300ms, link.router_threshold: 0}
workload: {actors: 48, lifetime: 40s, rate: 3, lookup_rate: 0.5, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 1895ms, type: max_pause, nodes: {random: 1}, value: 4666ms}
  - {at: 2514ms, type: crash, nodes: [3], restart_after: 25489ms}
  - {at: 2835ms, for: 20s, every: 7500ms, type: pause, nodes: {random: 1}, length: 5s}
  - {at: 3850ms, type: max_pause, nodes: {random: 1}, value: 4666ms}
  - {at: 7544ms, type: max_pause, nodes: {random: 1}, value: 1s}
  - {at: 7803ms, type: crash, nodes: ["0-5"], disk: empty}
  - {at: 7826ms, type: pause, nodes: [8], length: 5155ms}
  - {at: 8328ms, for: 4s, every: 1500ms, type: pause, nodes: {random: 1}, length: 1s}
  - {at: 14357ms, type: pause, nodes: [0, "3-6", 8, "10-11"], length: 1312ms}
  - {at: 7946ms, for: 19954ms, type: store_stall}
  - {at: 11394ms, for: 628ms, type: store_stall}
  - {at: 14278ms, for: 9381ms, type: store_stall}
  - {at: 845559us, type: crash, nodes: [3], restart_after: 6415ms}
