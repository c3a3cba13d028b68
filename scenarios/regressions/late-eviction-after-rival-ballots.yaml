# S2: node=3 generation=7 was evicted by view number=9 although it had been healthy for 10 s
version: 1
name: small
seed: 24499
duration: 64s
cluster: {nodes: 31, machines: 3}
network: {latency: 145us, jitter: 11us, loss: 0.03}
workload: {actors: 925, rate: 3, lookup_rate: 3, local_share: 0.3}
faults:
  - {at: 1632ms, type: loss, from: [2, "7-18", "20-25", "27-30"], to: [1, "4-10", 13, "15-16", "22-23", 25, 28], rate: 1}
  - {at: 1825ms, for: 26440ms, type: partition, groups: [[1], [0, "2-30"]]}
  - {at: 16505ms, for: 7792ms, type: loss, from: [3, 27], rate: 1}
  - {at: 18830ms, for: 9030ms, type: partition, groups: [[19], ["0-18", "20-30"]]}
  - {at: 18833ms, type: partition, groups: [[1], [0, "2-5", 7, 9, "11-12", 14, 16, 18, 20, "22-24", "26-27", 30], [6, 8, 10, 13, 15, 17, 19, 21, 25, "28-29"]]}
  - {at: 19311402us, type: delay, from: [0], to: ["0-1", "3-4", "6-7", "9-18", "20-24", "26-30"], latency: 1249ms, jitter: 144ms}
