# P4: name=session-1 did not answer node=13 (unknown); every call since time_ns=14759060859 had failed although activation=13:962072674330 ran on a healthy host
version: 1
name: small
seed: 64156
duration: 77s
cluster: {nodes: 14, machines: 2}
network: {latency: 699us, jitter: 5038us}
workload: {actors: 37, lifetime: 180s, rate: 4.25, lookup_rate: 2, fan_out: 2, local_share: 1}
faults:
  - {at: 2361ms, for: 8370ms, type: loss, rate: 0.21}
  - {at: 2361ms, for: 8370ms, every: 718ms, type: leave, nodes: {random: 1}, restart_after: 1709ms}
  - {at: 2447ms, for: 2354ms, type: partition, groups: [[10, 13], ["0-9", "11-12"]]}
  - {at: 4688ms, for: 1585ms, type: partition, groups: [[3], ["0-2", "4-13"]]}
  - {at: 8076ms, for: 4289ms, type: corrupt, from: [3], to: [7], rate: 0.02}
  - {at: 16706ms, type: pause, nodes: [13], length: 724ms}
  - {at: 12093794us, for: 28950ms, type: partition, groups: [["1-2", 4, 10], [0, 3, "6-9", "11-13"]]}
