# P5: the coordinator listed fewer missing nodes than another disk knew, and refused the command that named them.
version: 1
name: recover-finds-more-missing
seed: 38000002506
duration: 127s
cluster: {nodes: 4, machines: 2, non_hosts: ["0-2"]}
workload: {actors: 132, lifetime: 5s, rate: 11, lookup_rate: 3.5, zipf: 0.8, local_share: 1, match: {size: 1, tick_rate: 2, placement: place_near}}
expect: [outage, overload]
faults:
  - {at: 5399ms, for: 21867ms, every: 701ms, type: crash, nodes: {random: 1}, restart_after: 1202ms, disk: stale}
  - {at: 6299ms, for: 68ms, type: loss, from: [1], to: [0, 3], rate: 0.71}
  - {at: 11590ms, type: wire, nodes: [0], max_version: 7}
  - {at: 11590ms, type: leave, nodes: [0], restart_after: 330ms, force: true}
  - {at: 13569ms, type: wire, nodes: [0], max_version: 6}
  - {at: 13569ms, type: leave, nodes: [0], restart_after: 630ms, force: true}
  - {at: 16710ms, type: wire, nodes: all, max_version: 7}
  - {at: 16710ms, for: 12s, every: 1s, type: wire, nodes: {random: 1}, activate: 7}
  - {at: 16710ms, type: leave, nodes: [2], restart_after: 381ms, force: true}
  - {at: 17502ms, for: 5007ms, type: loss, rate: 0.31}
  - {at: 18280ms, type: crash, nodes: [3], restart_after: 5759ms, disk: stale}
  - {at: 18593ms, type: leave, nodes: [0], restart_after: 883ms, force: true}
  - {at: 20912ms, type: leave, nodes: [1], restart_after: 646ms, force: true}
  - {at: 22156ms, type: leave, nodes: [3], restart_after: 833ms, force: true}
  - {at: 4060ms, for: 18214ms, type: slow_handler, length: 468ms, busy_share: 0.8}
  - {at: 19148ms, type: crash, nodes: ["0-2"], restart_after: 27696ms, disk: empty}
  - {at: 16860544us, for: 3026ms, type: partition, groups: [[0], ["1-3"]]}
  - {at: 56844ms, type: recover, nodes: all, token_floor: 935203358900224}
