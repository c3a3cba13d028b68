version: 1
name: small
seed: 38000010105
duration: 135500ms
cluster: {nodes: 7, machines: 7}
config: {cluster.max_pause: 4666ms}
workload: {actors: 348, lifetime: 57s, rate: 3.25, lookup_rate: 1.5, zipf: 0.8, payload: 3374B, relay: {pairs: 3, rate: 5.75, stop_share: 0.05}, alarm: {names: 1, rate: 16.75, failure_share: 0.02, idle_timeout: 2195ms}}
expect: [outage, overload]
faults:
  - {at: 7220ms, type: pause, nodes: [0, 3, 5], length: 7462ms}
  - {at: 11405ms, for: 7ms, type: loss, to: ["4-6"], rate: 1, min_size: 193B}
  - {at: 11574ms, for: 6918ms, type: loss, from: ["0-2", "4-5"], rate: 1, min_size: 1400B}
  - {at: 13099ms, for: 8907ms, type: loss, from: [2], to: [1], rate: 1, min_size: 261B}
  - {at: 13524ms, for: 9310ms, type: partition, groups: [["0-2", "4-5"], [6]]}
  - {at: 16666ms, type: leave, nodes: ["4-6"], restart_after: 578ms, force: true}
  - {at: 20857ms, type: leave, nodes: ["0-2", "4-5"], restart_after: 4496ms, force: true}
  - {at: 24010ms, for: 4558ms, type: clock, nodes: [0, 2, 5], drift_ppm: 883}
  - {at: 25826ms, for: 6640ms, type: partition, groups: [["0-1", 3], [6]]}
  - {at: 25909ms, for: 17812ms, every: 946ms, type: pause, nodes: {random: 1}, length: 3869ms}
  - {at: 29627ms, for: 7859ms, type: partition, groups: [["0-1", 3], [2, "4-6"]]}
  - {at: 1886ms, for: 1700ms, type: store_stall}
  - {at: 13599ms, for: 3163ms, type: store_stall}
