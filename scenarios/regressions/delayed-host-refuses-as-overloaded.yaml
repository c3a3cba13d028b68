# A delayed path without loss must not close its link's window.
version: 1
name: delayed-host-refuses-as-overloaded
seed: 417001134
duration: 81s
cluster: {nodes: 3, machines: 3}
workload: {actors: 3, lifetime: 58s, rate: 36, lookup_rate: 18, zipf: 1.2, payload: 6761B, fan_out: 1}
expect: [outage, overload]
faults:
  - {at: 9231ms, for: 1120ms, type: partition, groups: [[1], [0, 2]]}
  - {at: 10560ms, for: 34543ms, type: delay, to: [1], latency: 583ms, jitter: 167ms}
