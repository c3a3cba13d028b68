# Two members pass their trials with each other, and reach the others only with small datagrams.
version: 1
name: minority-behind-size-filter
seed: 11040201468
duration: 64s
cluster: {nodes: 5, machines: 2}
network: {latency: 97us, jitter: 536us, loss: 0.03, mtu: 1280}
config: {ownership.policy: exclusive}
workload: {actors: 11, rate: 22, lookup_rate: 11, local_share: 1, durable_share: 0.2}
expect: [outage, overload]
faults:
  - {at: 15628ms, for: 1089ms, type: clock, nodes: ["1-2"], drift_ppm: 913}
  - {at: 17080ms, type: corrupt, to: ["3-4"], rate: 0.02}
  - {at: 20571ms, for: 1039ms, type: partition, groups: [[1, 4], [0, "2-3"]]}
  - {at: 28944ms, type: loss, from: ["3-4"], to: ["0-2"], rate: 1, min_size: 165B}
