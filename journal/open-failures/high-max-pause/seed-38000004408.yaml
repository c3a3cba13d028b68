version: 1
name: replicated
seed: 38000004408
duration: 123500ms
cluster: {nodes: 4, machines: 2, zones: 2}
network: {latency: 142us, jitter: 28us}
config: {cluster.max_pause: 2000ms, routing.cache_size: 47}
workload: {actors: 48, lifetime: 40s, rate: 3, lookup_rate: 0.5, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 5787ms, type: max_pause, nodes: {random: 1}, value: 4666ms}
  - {at: 5949ms, for: 29999ms, type: partition, groups: [["0-1"], ["2-3"]]}
  - {at: 5950ms, type: crash, nodes: [1], restart_after: 21694ms, disk: empty}
  - {at: 6144ms, for: 20s, every: 7500ms, type: pause, nodes: {random: 1}, length: 5s}
  - {at: 6232ms, for: 1388ms, type: partition, groups: [[0, 2], [1, 3]]}
  - {at: 6442ms, for: 21047ms, every: 2570ms, type: leave, nodes: {random: 1}, restart_after: 2802ms}
  - {at: 7131ms, for: 24755ms, type: blocked_port, to: [1], port: data}
  - {at: 7188ms, type: max_pause, nodes: {random: 1}, value: 250ms}
  - {at: 8004ms, for: 1s, every: 375ms, type: pause, nodes: {random: 1}, length: 250ms}
  - {at: 10765ms, type: max_pause, nodes: {random: 1}, value: 2s}
  - {at: 13303ms, for: 8s, every: 3s, type: pause, nodes: {random: 1}, length: 2s}
  - {at: 18595ms, for: 97ms, type: partition, groups: [[0], ["1-3"]]}
  - {at: 27644ms, for: 6798ms, type: slow, nodes: [1], factor: 17}
  - {at: 3010ms, for: 842ms, type: store_stall}
  - {at: 5199ms, for: 6222ms, type: store_stall}
  - {at: 16285ms, for: 15863ms, type: store_stall}
