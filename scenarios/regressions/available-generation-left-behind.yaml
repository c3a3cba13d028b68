# A side removes a generation whose node has merged into another side, which evicts nobody.
version: 1
name: available-generation-left-behind
seed: 417009095
duration: 86s
cluster: {nodes: 14, machines: 7}
config: {ownership.policy: available}
workload: {actors: 15, lifetime: 7s, rate: 2.25, lookup_rate: 1, zipf: 0.8, local_share: 1, match: {size: 8, tick_rate: 5, placement: place_near}}
expect: [outage, overload]
faults:
  - {at: 4692ms, type: crash, nodes: ["0-13"], restart_after: 2185ms, disk: stale}
  - {at: 5393ms, for: 11188ms, type: loss, to: ["12-13"], rate: 1}
  - {at: 16866ms, for: 33632ms, type: slow, nodes: [3, 11], factor: 14378}
  - {at: 18234ms, type: partition, groups: [["12-13"], ["0-11"]]}
