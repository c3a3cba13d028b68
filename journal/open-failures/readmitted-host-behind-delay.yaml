# S7: a host behind a delay of 1 s is readmitted, starts names, and takes 12 s to move one away.
version: 1
name: readmitted-host-behind-delay
seed: 8200011195
duration: 40s
cluster: {nodes: 6, machines: 4}
workload: {actors: 48, rate: 3, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 1s, type: delay, to: ["3-4"], latency: 1s, jitter: 0s}
  - {at: 4s, for: 6s, type: partition, groups: [[0, "2-3"], [1, "4-5"]]}
