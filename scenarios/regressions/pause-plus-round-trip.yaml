# A pause and the round trip of a good link must not add up to a verdict.
version: 1
name: pause-plus-round-trip
seed: 5120161791
duration: 85s
cluster: {nodes: 6, machines: 3}
workload: {actors: 23, lifetime: 16s, rate: 22, lookup_rate: 7.25, match: {size: 4, tick_rate: 30, placement: place_near}}
expect: [outage, overload]
faults:
  - {at: 13525ms, for: 35615ms, type: partition, groups: [[0, 3], [2, 5]]}
  - {at: 19156ms, for: 22070ms, type: delay, latency: 472ms, jitter: 15ms}
  - {at: 19697ms, type: pause, nodes: [2, 4], length: 1919ms}
  - {at: 20847ms, for: 362ms, type: duplicate, from: ["0-3", 5], rate: 0.16}
  - {at: 1785ms, type: crash, nodes: [0], restart_after: 4955ms}
  - {at: 11960403us, type: leave, nodes: [1, "3-4"], restart_after: 9252ms}
