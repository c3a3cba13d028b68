# P5: 30.0 s after the last fault at time_ns=45533715134, node=0 holds no lease
version: 1
name: small
seed: 95547
duration: 80s
cluster: {nodes: 45, machines: 4}
network: {latency: 345us, jitter: 17us, loss: 0.01}
workload: {actors: 49, rate: 1.25, lookup_rate: 0.5, zipf: 1.2, local_share: 1}
faults:
  - {at: 21314ms, for: 3521ms, type: loss, from: [0, "3-6", 10, 13, 15, 17, 20, 22, "24-26", 29, "32-34", "37-38", "40-41"], to: [0, 5, "8-10", "13-15", "18-20", "22-23", 25, "29-30", 32, "37-39", "42-43"], rate: 1}
  - {at: 24408ms, for: 8690ms, type: partition, groups: [[16], ["0-15", "17-44"]]}
  - {at: 25124ms, type: delay, latency: 194ms, jitter: 297ms}
  - {at: 29243633us, for: 5576ms, type: delay, from: [1, 21], to: [18, 33], latency: 681ms, jitter: 9ms}
  - {at: 36136531us, type: pause, nodes: [0, 32, 39], length: 8516ms}
