# P5: name=session-8 did not answer node=1 (unavailable); the last fault had been over 30 s before, at time_ns=31088184134
version: 1
name: small
seed: 518000384
duration: 66s
cluster: {nodes: 3, machines: 3}
network: {latency: 7815us, jitter: 23us}
config: {link.router_threshold: 0, ownership.policy: available}
workload: {actors: 9, rate: 43, lookup_rate: 21.25, zipf: 1.2, fan_out: 1, durable_share: 1}
expect: [outage, overload]
faults:
  - {at: 377ms, for: 28420ms, type: loss, from: [0], rate: 1}
  - {at: 435ms, type: leave, nodes: [1], restart_after: 26138ms}
  - {at: 7624ms, for: 163ms, type: loss, to: [2], rate: 1}
  - {at: 8754ms, for: 1791ms, type: slow, nodes: [0], factor: 35}
  - {at: 9004ms, type: leave, nodes: [2], restart_after: 9187ms}
  - {at: 9126ms, for: 21596ms, type: delay, from: [2], latency: 1008ms, jitter: 611ms}
  - {at: 14343ms, type: pause, nodes: [0], length: 13396ms}
  - {at: 17075ms, type: partition, groups: [[0], ["1-2"]]}
  - {at: 17368ms, type: leave, nodes: [2], restart_after: 6682ms}
  - {at: 23564ms, type: pause, nodes: [1], length: 6229ms}
