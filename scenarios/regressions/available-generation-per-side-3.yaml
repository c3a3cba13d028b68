# Checker: a forked view can admit a generation that the node never uses, so P3 holds for each side.
version: 1
name: available-generation-per-side-3
seed: 4860
duration: 55s
cluster: {nodes: 7, machines: 2}
network: {latency: 93us, jitter: 568us, loss: 0.03}
config: {ownership.policy: available}
workload: {actors: 24, rate: 2.25, lookup_rate: 2.25, zipf: 0.8}
faults:
  - {at: 6s, for: 2900ms, type: partition, groups: [[0], ["1-6"]]}
  - {at: 17s, for: 12200ms, type: partition, groups: [[3], ["0-2", "4-6"]]}
  - {at: 29900ms, type: crash, nodes: [0], restart_after: 9600ms}
  - {at: 39600ms, type: crash, nodes: [6], restart_after: 4s}
  - {at: 39600ms, type: crash, nodes: [0]}
  - {at: 43800ms, for: 4s, type: delay, from: [2, 4], latency: 3s, jitter: 0s}
