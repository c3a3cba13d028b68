# Jitter with random loss must not hold a congestion window at its minimum.
version: 1
name: jitter-closes-window
seed: 732533
duration: 85s
cluster: {nodes: 4, machines: 2}
network: {latency: 4771us, jitter: 9565us, loss: 0.03}
workload: {actors: 6, rate: 80, lookup_rate: 8, payload: 2520B, fan_out: 2, local_share: 1, durable_share: 0.2}
expect: [outage, overload]
faults:
  - {at: 1707ms, type: pause, nodes: [0], length: 4849ms}
  - {at: 5121ms, type: pause, nodes: ["0-1"], length: 5529ms}
  - {at: 7126ms, type: leave, nodes: ["2-3"], restart_after: 1666ms}
  - {at: 7455ms, type: leave, nodes: ["2-3"], restart_after: 1896ms}
  - {at: 13046ms, type: leave, nodes: [1], restart_after: 5625ms}
  - {at: 13984ms, for: 12995ms, type: loss, rate: 0.52}
  - {at: 13984ms, for: 12995ms, every: 1094ms, type: crash, nodes: {random: 1}, restart_after: 125ms, disk: stale}
  - {at: 15788ms, for: 5812ms, type: partition, groups: [[1], ["2-3"], [0]]}
  - {at: 16610ms, for: 3509ms, type: partition, groups: [[0], ["1-3"]]}
  - {at: 20285ms, for: 10175ms, type: delay, from: ["1-2"], latency: 2899ms, jitter: 637ms}
  - {at: 22005ms, type: pause, nodes: [0], length: 27450ms}
  - {at: 23569ms, for: 6881ms, type: partition, groups: [["2-3"], [0], [1]]}
  - {at: 28738ms, type: leave, nodes: [1], restart_after: 1025ms}
