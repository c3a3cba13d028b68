# The answer that superseded a retained copy always came during its next claim, and the claims blocked a move.
version: 1
name: retained-copy-behind-delay
seed: 8
duration: 40s
cluster: {nodes: 6, machines: 4}
workload: {actors: 48, rate: 3, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 1s, type: delay, to: ["3-4"], latency: 1s, jitter: 0s}
  - {at: 4s, for: 6s, type: partition, groups: [[0, "2-3"], [1, "4-5"]]}
