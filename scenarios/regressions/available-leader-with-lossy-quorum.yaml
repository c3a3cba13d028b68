# A leader whose quorum is too lossy to witness an eviction must yield the role.
version: 1
name: available-leader-with-lossy-quorum
seed: 5120145386
duration: 84s
cluster: {nodes: 13, machines: 13}
config: {ownership.policy: available}
workload: {actors: 20, rate: 3}
expect: [outage, overload]
faults:
  - {at: 11673ms, for: 36753ms, type: loss, from: [1, 3, "6-8", 10, 12], to: [0, 4, 9, 11], rate: 0.93}
  - {at: 15251ms, type: pause, nodes: ["0-8", 10, 12], length: 1023ms}
  - {at: 15740ms, for: 8871ms, type: loss, rate: 0.49}
  - {at: 15740ms, for: 8871ms, every: 1978ms, type: leave, nodes: {random: 1}, restart_after: 604ms}
  - {at: 16146ms, type: pause, nodes: ["0-8", 10, 12], length: 6534ms}
  - {at: 19850054us, type: partition, groups: [[9, 11], ["0-8", 10, 12]]}
