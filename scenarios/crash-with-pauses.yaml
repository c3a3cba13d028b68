# Crashes while each node pauses about once a minute. Machine 0 holds the first proposer and relay.
name: crash-with-pauses
duration: 2m
cluster: {nodes: 1000, machines: 40}
workload: {actors: 100000, rate: 2, lookup_rate: 1, zipf: 0.99, payload: 100B}
faults:
  - {at: 0s, for: 85s, type: loss, rate: 0.05}
  - {at: 0s, for: 85s, every: 60ms, type: pause, nodes: {random: 1}, length: 2s}
  - {at: 5s, for: 56s, every: 7s, type: crash, nodes: {random: 1}}
  - {at: 68s, type: crash, nodes: {machines: [0]}}
