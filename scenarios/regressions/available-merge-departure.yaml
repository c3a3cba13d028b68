# Checker: marking dead an incarnation that has ended itself to merge is no false death.
version: 1
name: available-merge-departure
seed: 11475
duration: 49s
cluster: {nodes: 17, machines: 4}
network: {latency: 593us, jitter: 697us, loss: 0.03}
config: {ownership.policy: available}
workload: {actors: 162, lifetime: 242s, rate: 4.25, lookup_rate: 4.25, local_share: 1}
faults:
  - {at: 7833ms, type: partition, groups: [[3], ["0-2", "4-5", "7-9", "12-13", "15-16"], [6, "10-11", 14]]}
  - {at: 15036ms, for: 1598ms, type: partition, groups: [[2], [1, "4-5", "8-11", 13, 15]]}
  - {at: 15231ms, for: 7558ms, every: 3366ms, type: crash, nodes: {random: 1}, restart_after: 4534ms, disk: empty}
  - {at: 17124ms, for: 22461ms, every: 591ms, type: pause, nodes: [0, 2, 7, "9-10", "12-13", 15], length: 3177ms}
  - {at: 18089ms, type: crash, nodes: [1, 6], restart_after: 4456ms, disk: stale}
  - {at: 20526755us, type: pause, nodes: [11], length: 4118ms}
