# S2: node=0 generation=4103 was evicted by view number=4105 although it had been healthy for 30 s
version: 1
name: small
seed: 19807
duration: 85s
cluster: {nodes: 3, machines: 3}
network: {latency: 116us, jitter: 7248us, loss: 0.03}
config: {ownership.policy: available}
workload: {actors: 141, rate: 1}
faults:
  - {at: 24111ms, for: 5s, every: 1193ms, type: leave, nodes: {random: 1}, restart_after: 300ms}
  - {at: 24500ms, for: 26400ms, type: partition, groups: [[0, 2], [1]]}
  - {at: 25200ms, type: crash, nodes: [2], restart_after: 19200ms}
  - {at: 27s, type: pause, nodes: [0], length: 10s}
  - {at: 51300ms, type: pause, nodes: [1], length: 32s}
