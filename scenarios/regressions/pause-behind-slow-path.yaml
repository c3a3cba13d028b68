# A slow path from the leader and a pause must not add up to an eviction.
version: 1
name: pause-behind-slow-path
seed: 5120065340
duration: 103s
cluster: {nodes: 6, machines: 6}
workload: {actors: 20, rate: 5}
expect: [outage, overload]
faults:
  - {at: 0s, for: 50s, type: loss, rate: 0.02}
  - {at: 0s, for: 50s, every: 3700ms, type: pause, nodes: {random: 1}, length: 1950ms}
  - {at: 18874ms, for: 48247ms, type: delay, from: [0], to: [2], latency: 1794ms, jitter: 709ms}
  - {at: 19383ms, for: 5ms, type: partition, groups: [["4-5"], ["0-3"]]}
