# An observer without a quorum that pauses for 71% of the time must notice a crash within 15 s.
version: 1
name: small
seed: 70000002786
duration: 84s
cluster: {nodes: 19, machines: 2}
workload: {actors: 400, lifetime: 21s, rate: 1.5, lookup_rate: 0.75, zipf: 0.8, fan_out: 1, local_share: 0.3, match: {size: 4, tick_rate: 2, placement: automatic}}
expect: [outage, overload]
faults:
  - {at: 9672ms, for: 131ms, type: partition, groups: [[5], ["1-4", "6-14", "16-18"], [0, 15]]}
  - {at: 13331ms, type: clock, nodes: [15, 17], wall_step: -6041s}
  - {at: 17185ms, type: pause, nodes: [11], length: 12159ms}
  - {at: 19966ms, type: crash, nodes: [5], restart_after: 8312ms, disk: stale}
  - {at: 24517ms, for: 21998ms, every: 2419ms, type: pause, nodes: [1, 4, "6-7", 11, "13-16"], length: 1713ms}
  - {at: 24657ms, for: 16019ms, type: partition, groups: [[5], ["7-8", 18], ["0-4", 6, "9-17"]]}
  - {at: 29397ms, type: pause, nodes: [5], length: 10338ms}
  - {at: 29619ms, type: crash, nodes: ["0-5", "7-16", 18], restart_after: 5287ms, disk: empty}
  - {at: 29730ms, for: 6784ms, every: 5098ms, type: crash, nodes: {random: 1}, restart_after: 360ms, disk: stale}
