# P5: under a lasting delay, rarely used links counted as stalled and kept the relays of an earlier fault.
version: 1
name: stale-relay-under-delay
seed: 27
duration: 92s
cluster: {nodes: 28, machines: 7}
network: {latency: 227us, jitter: 148us}
config: {ownership.policy: exclusive}
workload: {actors: 317, rate: 0.5, lookup_rate: 0.5, local_share: 1}
expect: [outage, overload]
faults:
  - {at: 16289ms, type: delay, latency: 200ms, jitter: 16ms}
  - {at: 19668ms, type: wire, nodes: [3, "5-6", 8, 11, 15, "17-18", 20, "22-23", "25-27"], max_version: 7}
  - {at: 19668ms, type: leave, nodes: [3, "5-6", 8, 11, 15, "17-18", 20, "22-23", "25-27"], restart_after: 224ms}
  - {at: 22657ms, type: wire, nodes: [3, "5-6", 8, 11, 15, "17-18", 20, "22-23", "25-27"], max_version: 6}
  - {at: 22657ms, type: leave, nodes: [3, "5-6", 8, 11, 15, "17-18", 20, "22-23", "25-27"], restart_after: 880ms}
  - {at: 25653ms, type: wire, nodes: all, max_version: 7}
  - {at: 25653ms, for: 12s, every: 1s, type: wire, nodes: {random: 1}, activate: 7}
  - {at: 25653ms, type: leave, nodes: ["6-7", 10, 14, 16, 23, 26], restart_after: 537ms}
  - {at: 26190ms, for: 24920ms, type: slow, nodes: ["6-7", 10, 14, 16, 23, 26], factor: 10}
  - {at: 26270ms, for: 1164ms, type: corrupt, to: ["0-1", 3, "5-7", "9-14", "16-18", "20-27"], rate: 0.03}
  - {at: 26818ms, for: 11890ms, type: loss, rate: 0.33}
  - {at: 26818ms, for: 11890ms, every: 1798ms, type: leave, nodes: {random: 1}, restart_after: 1869ms}
  - {at: 27435ms, for: 5894ms, type: partition, groups: [[1, "3-4", "6-8", 10, "16-19", 22, "24-25"], [0, 26], [2, 5, 9, "11-15", "20-21", 23, 27]]}
  - {at: 27975ms, type: leave, nodes: ["1-3", "11-12", 15, 22], restart_after: 762ms}
  - {at: 30117ms, type: leave, nodes: [0, 8, "18-21", 25], restart_after: 684ms}
  - {at: 31532ms, type: leave, nodes: ["4-5", 9, 13, 17, 24, 27], restart_after: 547ms}
