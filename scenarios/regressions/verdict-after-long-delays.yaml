# S2: observer=18 marked node=20 incarnation=(18, 0) dead with cause=suspicion_timeout, although both had been healthy and connected for 5 s
version: 1
name: small
seed: 31160
duration: 44s
cluster: {nodes: 23, machines: 2}
workload: {actors: 46, lifetime: 7s, rate: 2.75, lookup_rate: 0.75, local_share: 1}
faults:
  - {at: 298ms, type: leave, nodes: [0, 2, 4, 6, "10-12", "14-15", 17, 19]}
  - {at: 6400ms, for: 1818ms, type: loss, to: [0, 2, "5-7", 12, "14-15", "20-22"], rate: 1}
  - {at: 17523ms, for: 9424ms, type: delay, latency: 1235ms, jitter: 1ms}
  - {at: 18635ms, for: 6800ms, type: delay, latency: 808ms, jitter: 4541ms}
  - {at: 26s, for: 10s, type: loss, to: [16], rate: 1}
  - {at: 27592ms, type: leave, nodes: [0, "2-11", "13-22"], restart_after: 1s}
  - {at: 28735ms, for: 20s, type: partition, groups: [["4-5", "7-10", 14, "17-19", "21-22"], ["1-3", 6, "12-13", 16]]}
  - {at: 42742693us, type: pause, nodes: [9], length: 2s}
