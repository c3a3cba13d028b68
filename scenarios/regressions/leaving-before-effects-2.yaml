# P4: callers that awaited a stalled store at the end of their drain refused names that still ran.
version: 1
name: leaving-before-effects-2
seed: 8701505447
duration: 79s
cluster: {nodes: 9, machines: 9}
workload: {actors: 287, rate: 6, lookup_rate: 1.25, zipf: 1.2, local_share: 0.3, relay: {pairs: 27, rate: 6.75, stop_share: 0.002, idle_timeout: 65ms}}
expect: [outage, overload]
faults:
  - {at: 935ms, for: 579ms, type: clock, nodes: [7], drift_ppm: -890}
  - {at: 2493ms, for: 24944ms, every: 660ms, type: leave, nodes: {random: 1}, restart_after: 152ms}
  - {at: 3047ms, for: 1580ms, type: partition, groups: [["7-8"], ["0-6"]]}
  - {at: 3080ms, for: 7079ms, type: partition, groups: [[8], [4], ["0-3", "5-7"]]}
  - {at: 3726ms, for: 4959ms, type: partition, groups: [[2], ["0-1", "3-8"]]}
  - {at: 4688ms, type: clock, nodes: ["7-8"], wall_step: 2090s}
  - {at: 6822ms, for: 2719ms, type: clock, nodes: [0, 2, 6, 8], drift_ppm: 769}
  - {at: 13833ms, for: 1589ms, type: clock, nodes: [7], drift_ppm: -98}
  - {at: 27051ms, for: 553ms, type: loss, rate: 0.72}
  - {at: 10994ms, for: 2108ms, type: store_stall}
  - {at: 11358ms, for: 6749ms, type: store_stall}
  - {at: 17294ms, for: 26528ms, type: store_stall}
