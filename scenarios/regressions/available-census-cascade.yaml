# A member that reaches a majority only with evicted nodes is healthy under available.
version: 1
name: available-census-cascade
seed: 5120075603
duration: 96s
cluster: {nodes: 11, machines: 5}
network: {latency: 250us, jitter: 310us, loss: 0.03}
config: {ownership.policy: available}
workload: {actors: 20, rate: 3}
expect: [outage, overload]
faults:
  - {at: 7447ms, type: pause, nodes: ["3-8", 10], length: 899ms}
  - {at: 13733ms, for: 11ms, type: bandwidth, rate: 1882kbit}
  - {at: 27592ms, for: 33160ms, type: partition, groups: [[8], [5]]}
  - {at: 27592ms, for: 33160ms, type: partition, groups: [[9], [0, "2-5", 7, 10]]}
  - {at: 27592ms, for: 33160ms, type: partition, groups: [[1], [0, "2-5", "7-8", 10]]}
  - {at: 27592ms, for: 33160ms, type: partition, groups: [[6], [0, "2-5", "7-10"]]}
  - {at: 31314513us, type: crash, nodes: [0, 3, 7], restart_after: 1209ms}
