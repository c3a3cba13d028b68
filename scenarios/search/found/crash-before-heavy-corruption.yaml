# Rechecks of dead members must not keep a node from probing the crashed one.
version: 1
name: crash-before-heavy-corruption
seed: 8800000421
duration: 80s
cluster: {nodes: 48, machines: 16}
workload: {actors: 71, lifetime: 15s, rate: 0.5, lookup_rate: 0.25, zipf: 1.2, local_share: 0.3}
expect: [outage, overload]
faults:
  - {at: 6210ms, type: pause, nodes: [42], length: 3173ms}
  - {at: 11343ms, for: 23711ms, every: 1256ms, type: crash, nodes: {random: 1}, restart_after: 3067ms, disk: stale}
  - {at: 12124ms, for: 1298ms, type: corrupt, from: ["1-2", "5-6", "8-9", "11-19", "22-26", "28-34", 36, 38, 40, 42, 44, 47], rate: 0.04}
  - {at: 14120ms, for: 6158ms, type: delay, latency: 0s, jitter: 115ms}
  - {at: 14120ms, for: 6158ms, every: 940ms, type: crash, nodes: {random: 1}, restart_after: 1970ms, disk: stale}
  - {at: 14287ms, for: 161ms, type: loss, from: ["0-5", "7-8", "11-17", "20-24", "26-32", "34-35", "37-39", "42-47"], rate: 1}
  - {at: 14426ms, for: 616ms, type: corrupt, from: [37], rate: 0.27}
  - {at: 18760ms, for: 25434ms, type: corrupt, to: [1, "3-9", 12, "19-21", 26, "28-29", "32-35", "41-42", 44, 46], rate: 0.31}
  - {at: 20854ms, for: 138ms, type: delay, from: ["0-1", 6, 9, 11, "14-16", 18, 20, "22-23", 27, 29, "31-32", 36, "38-40", "43-44", "46-47"], latency: 3ms, jitter: 93ms}
  - {at: 21146ms, type: corrupt, rate: 0.73}
  - {at: 29022ms, for: 10317ms, every: 564ms, type: pause, nodes: [42], length: 622ms}
  - {at: 17298041us, type: crash, nodes: [11], restart_after: 14498ms, disk: stale}
