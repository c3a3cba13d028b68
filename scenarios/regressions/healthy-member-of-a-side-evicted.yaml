# S2: node=15 generation=16582 was evicted by view number=16584 although it had been healthy for 10 s
seed: 12
version: 1
name: small
duration: 54s
cluster: {nodes: 16, machines: 16}
network: {latency: 3568us, jitter: 36us}
config: {ownership.policy: available}
workload: {actors: 16, rate: 1.5}
expect: [outage, overload]
faults:
  - {at: 13626ms, for: 31358ms, type: partition, groups: [[13, 12, 2, 15, 8, 6, 3], [11, 4, 10, 7, 0, 14, 9]]}
  - {at: 13197ms, type: crash, nodes: [6, 0, 7, 10, 5, 11, 12, 14, 4, 15], restart_after: 2ms, disk: empty}
  - {at: 14130ms, type: crash, nodes: [7, 10, 14, 13, 11, 0, 6, 15, 5, 4, 9, 3, 1, 12], restart_after: 5547ms}
  - {at: 12812ms, type: pause, nodes: [5, 12, 10, 1, 8, 2, 11, 4, 3, 6, 9, 13, 14], length: 12944ms}
