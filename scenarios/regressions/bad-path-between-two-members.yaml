# Both members of a view fail their trials, and the older one must evict the other.
version: 1
name: bad-path-between-two-members
seed: 11060200376
duration: 80s
cluster: {nodes: 4, machines: 4}
config: {ownership.policy: exclusive}
workload: {actors: 49, lifetime: 11s, rate: 8.25, lookup_rate: 4, zipf: 0.8}
expect: [outage, overload]
faults:
  - {at: 707ms, for: 8648ms, type: partition, groups: [[1], [0, "2-3"]]}
  - {at: 12829ms, type: delay, from: [3], latency: 1765ms, jitter: 74ms}
  - {at: 13152ms, type: crash, nodes: [1], restart_after: 3363ms, disk: stale}
  - {at: 16515ms, for: 11600ms, type: slow, nodes: [1], factor: 219}
  - {at: 18060ms, for: 7358ms, type: partition, groups: [[3], ["0-2"]]}
  - {at: 19539ms, type: loss, from: ["1-2"], to: ["0-3"], rate: 1, min_size: 186B}
  - {at: 19940ms, for: 1094ms, type: delay, from: [2], latency: 7828ms, jitter: 1721ms}
  - {at: 20043ms, type: delay, to: [0], latency: 134ms, jitter: 138ms}
  - {at: 23572ms, for: 20778ms, type: partition, groups: [[2], ["0-1", 3]]}
  - {at: 24291ms, for: 4827ms, type: loss, from: [1], rate: 1}
