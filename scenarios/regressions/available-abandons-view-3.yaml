# A resumed node announced the old views that it was replaying.
version: 1
name: available-abandons-view-3
seed: 1672
duration: 29s
cluster: {nodes: 8, machines: 4}
network: {latency: 330us, jitter: 48us}
config: {ownership.policy: available}
workload: {actors: 40, lookup_rate: 2.5, zipf: 1.2}
faults:
  - {at: 4435ms, type: leave, nodes: [0, 2, 4], restart_after: 100ms}
  - {at: 4541851us, type: pause, nodes: [0], length: 23s}
  - {at: 28s, for: 3s, type: partition, groups: [[1], [0, "2-7"]]}
