# S2: node=1 generation=3 was evicted by view number=4 although it had been healthy for 10 s
version: 1
name: small
seed: 11161
duration: 37s
cluster: {nodes: 3, machines: 3}
network: {latency: 5848us, jitter: 16us, loss: 0.01}
workload: {actors: 7, lifetime: 10s, rate: 23.25, lookup_rate: 7.5}
faults:
  - {at: 3311ms, for: 24s, type: corrupt, to: [2], rate: 0.75}
  - {at: 8517ms, type: pause, nodes: [1], length: 5409ms}
  - {at: 12300ms, for: 10700ms, type: partition, groups: [[0, 2], [1]]}
  - {at: 21500ms, for: 14s, type: partition, groups: [[2], ["0-1"]]}
