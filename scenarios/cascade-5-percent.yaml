# cascade.yaml at the highest loss rate under which no healthy node may be marked dead.
name: cascade-5-percent
duration: 11m
cluster: {nodes: 1000, machines: 40}
workload: {actors: 100000, rate: 2, lookup_rate: 1, zipf: 0.99, payload: 100B}
faults:
  - {at: 0s, for: 10m, type: loss, rate: 0.05}
  - {at: 0s, for: 10m, every: 60ms, type: pause, nodes: {random: 1}, length: 2s}
