# A joiner's census must end when the view shrinks to the members that have answered.
version: 1
name: census-sample-shrinks
seed: 5120072666
duration: 50s
cluster: {nodes: 8, machines: 8}
network: {latency: 757us, jitter: 78us, loss: 0.03}
config: {ownership.policy: available}
workload: {actors: 20, rate: 3}
expect: [outage, overload]
faults:
  - {at: 76ms, for: 2ms, type: delay, from: ["0-7"], latency: 72ms, jitter: 213ms}
  - {at: 449ms, type: crash, nodes: [2], restart_after: 6247ms, disk: empty}
  - {at: 451ms, for: 5269ms, type: loss, rate: 0.3}
  - {at: 451ms, for: 5269ms, every: 1314ms, type: leave, nodes: {random: 1}, restart_after: 1442ms}
  - {at: 7082ms, for: 53ms, type: partition, groups: [[2, "4-5", 7], ["0-1", 3, 6]]}
  - {at: 7364ms, for: 7298ms, type: delay, from: [0], to: [2, "4-5", 7], latency: 75ms, jitter: 18ms}
  - {at: 10280ms, type: partition, groups: [[2, "4-5", 7], ["0-1", 3, 6]]}
  - {at: 1929025us, for: 5677ms, type: loss, from: [1, "3-4", "6-7"], to: [0], rate: 1}
