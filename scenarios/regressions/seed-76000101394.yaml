# S7: name=session-6 did not answer node=10 (unknown); all 18 calls since time_ns=23974796082 had failed although a quorum had been well connected, with no new fault since time_ns=23703390980
version: 1
name: small
seed: 76000101394
duration: 84s
cluster: {nodes: 27, machines: 13}
network: {latency: 8874us, jitter: 1210us}
config: {ownership.policy: available}
workload: {actors: 67, rate: 1.25, lookup_rate: 0.25, zipf: 0.8, local_share: 1}
expect: [outage, overload]
faults:
  - {at: 518ms, for: 9888ms, type: loss, from: [3], to: [0, 2, 5, 7, "10-11", 13, 15, "20-21", "24-26"], rate: 1}
  - {at: 1127ms, for: 21634ms, type: corrupt, rate: 0.68}
  - {at: 4917ms, for: 1060ms, type: corrupt, from: ["0-1", 3, "5-7", "12-14", "19-20", 23, 26], to: ["25-26"], rate: 0.31}
  - {at: 22357ms, for: 25741ms, type: blocked_port, from: ["5-6"], port: data}
