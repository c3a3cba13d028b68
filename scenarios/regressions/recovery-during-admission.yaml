# A recovery sealed a cluster whose joiners were still pulling their view.
version: 1
name: recovery-during-admission
seed: 40064
duration: 57s
cluster: {nodes: 3, machines: 3}
faults:
  - {at: 1s, type: delay, latency: 200ms, jitter: 0s}
  - {at: 2s, type: leave, nodes: ["0-2"], restart_after: 1s}
  - {at: 5s, type: crash, nodes: [2], restart_after: 9s}
  - {at: 16s, for: 2s, type: loss, rate: 1}
  - {at: 18s, for: 6s, type: delay, to: [0], latency: 1400ms, jitter: 0s}
  - {at: 24s, for: 2s, type: partition, groups: [[0, 2], [1]]}
  - {at: 26s, type: partition, groups: [[0, 2], [1]]}
