# S2: node=2 generation=2 was evicted by view number=9 although it had been healthy for 30 s
version: 1
name: small
seed: 94554
duration: 82s
cluster: {nodes: 4, machines: 2}
network: {latency: 65us, jitter: 1662us}
config: {ownership.policy: available}
workload: {actors: 9, rate: 30.5, lookup_rate: 15.25, zipf: 0.8, local_share: 0.3}
faults:
  - {at: 0s, for: 10900ms, type: partition, groups: [[0], ["1-3"]]}
  - {at: 14100ms, for: 8700ms, type: loss, from: ["0-1"], to: ["2-3"], rate: 1}
  - {at: 26419ms, for: 4s, type: partition, groups: [["2-3"], ["0-1"]]}
  - {at: 29819825us, type: pause, nodes: [0], length: 52s}
