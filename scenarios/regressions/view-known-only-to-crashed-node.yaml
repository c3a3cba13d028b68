# S2: node=13 generation=13 was evicted by view number=4113 although it had been healthy for 10 s
version: 1
name: small
seed: 77418
duration: 52s
cluster: {nodes: 21, machines: 6}
network: {latency: 3058us, jitter: 1117us}
faults:
  - {at: 14600ms, type: leave, nodes: [1, 6], restart_after: 3s}
  - {at: 16s, type: leave, nodes: [17], restart_after: 4s}
  - {at: 27650ms, for: 10s, type: delay, latency: 0s, jitter: 71ms}
  - {at: 27650ms, for: 11s, every: 719ms, type: crash, nodes: {random: 1}, restart_after: 163ms}
  - {at: 29s, for: 14s, type: partition, groups: [["2-3", "7-8", "10-12", 16], ["0-1", "4-6", 9, "13-15", "17-20"]]}
  - {at: 32800ms, for: 19s, type: partition, groups: [[0], ["1-20"]]}
  - {at: 50s, type: crash, nodes: [0], restart_after: 1s}
