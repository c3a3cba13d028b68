# The first core of a draining process ended, and its siblings waited for a recovery that needed it.
version: 1
name: first-core-exits-before-recovery
seed: 38500002041
duration: 92603ms
cluster: {nodes: 9, machines: 3, node_cores: 3, serial_kinds: true}
network: {latency: 128us, jitter: 3999us, loss: 0.03}
workload: {actors: 77, lifetime: 167s, rate: 2, lookup_rate: 0.5, zipf: 1.2}
expect: [outage, overload]
faults:
  - {at: 913ms, for: 885ms, type: partition, groups: [[3], ["0-2", "4-8"]]}
  - {at: 1961ms, type: pause, nodes: [6], length: 9639ms}
  - {at: 6151ms, type: leave, nodes: [3], restart_after: 19182ms}
  - {at: 6539ms, for: 15266ms, every: 7682ms, type: leave, nodes: {random: 1}, restart_after: 331ms, force: true}
  - {at: 6551ms, for: 42ms, type: partition, groups: [[8], ["0-7"]]}
  - {at: 7522ms, type: pause, nodes: [6], length: 576ms}
  - {at: 9876ms, type: pause, nodes: [8], length: 6436ms}
  - {at: 12751ms, for: 11427ms, every: 7918ms, type: pause, nodes: [7], length: 2618ms}
  - {at: 21682ms, for: 5921ms, type: partition, groups: [[3], ["0-2", "4-8"]]}
  - {at: 22390ms, for: 3287ms, type: partition, groups: [[7], [0, 2, "4-5"]]}
  - {at: 6278002us, type: crash, nodes: [0], restart_after: 3950ms}
  - {at: 15127002us, for: 921ms, type: partition, groups: [[0], ["1-8"]]}
