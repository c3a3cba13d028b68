# P2: a crash is known after over 15 s. It has the faults of seed-51318800013 on fewer nodes: slow peers, jitter and a split.
seed: 67000000000
duration: 25s
cluster: {nodes: 200, machines: 40}
faults:
  - {at: 1s, type: slow, nodes: ["100-199"], factor: 3602}
  - {at: 1s, for: 9s, type: delay, latency: 0s, jitter: 412ms}
  - {at: 4s, type: partition, groups: [["0-29", "100-129"], ["30-99", "130-199"]]}
  - {at: 4100ms, type: crash, nodes: [7, 17, 47, 57]}
