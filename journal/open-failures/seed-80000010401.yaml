# S7: name=session-238 did not answer node=16 (unknown); all 34 calls of that node since time_ns=36026764119 had failed although a quorum had been well connected, with no new fault since time_ns=50201630134
version: 1
name: small
seed: 80000010401
duration: 85s
cluster: {nodes: 18, machines: 3}
config: {ownership.policy: available}
workload: {actors: 119, lifetime: 21s, rate: 5, lookup_rate: 1.25, zipf: 1.2, local_share: 0.3, durable_share: 0.2}
expect: [outage, overload]
faults:
  - {at: 1943ms, for: 1726ms, type: duplicate, rate: 0.03}
  - {at: 7403ms, type: delay, from: [1, "4-5", "7-8", 11, "14-16"], latency: 398ms, jitter: 3ms}
  - {at: 11139ms, for: 104ms, type: duplicate, from: [13], rate: 0.54}
  - {at: 11167ms, for: 22975ms, type: delay, from: [4], to: [12], latency: 1ms, jitter: 41ms}
  - {at: 11316ms, type: crash, nodes: [0, "7-10", "13-16"], restart_after: 7847ms, disk: empty}
  - {at: 11578ms, for: 22193ms, type: partition, groups: [[5, "10-11"], ["0-4", "6-9", "12-17"]]}
  - {at: 11579ms, type: crash, nodes: [5], restart_after: 17481ms, disk: empty}
  - {at: 13015ms, for: 12316ms, type: duplicate, from: [17], to: [1, 4, 8, 10, "12-15", 17], rate: 0.67}
  - {at: 17280ms, type: crash, nodes: ["1-2", 4, 6, 11, 13, 15, 17], restart_after: 2ms, disk: stale}
  - {at: 23556ms, for: 10576ms, every: 906ms, type: pause, nodes: ["0-3", 5, "7-9", 11], length: 684ms}
  - {at: 24408ms, for: 90ms, type: loss, from: [4, 12, 17], to: [3], rate: 1}
  - {at: 18517ms, for: 16610ms, type: blocked_port, from: ["0-2", 6, 8, 13, "15-16"], port: data}
  - {at: 49699446us, type: partition, groups: [[7], ["0-6", "8-17"]]}
