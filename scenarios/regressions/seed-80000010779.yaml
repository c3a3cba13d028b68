# S7: name=session-0 did not answer node=4 (unavailable); all 37 calls since time_ns=18085121263 had failed although a quorum had been well connected, with no new fault since time_ns=20554375540
version: 1
name: small
seed: 80000010779
duration: 99s
cluster: {nodes: 12, machines: 12}
network: {latency: 5048us, jitter: 351us}
workload: {actors: 32, rate: 4.75, lookup_rate: 4.75, local_share: 0.3, durable_share: 0.2, relay: {pairs: 33, rate: 15.75, stop_share: 0.5, parallel: true}, alarm: {names: 1, rate: 1, idle_timeout: 80ms, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 735ms, type: pause, nodes: [6], length: 812ms}
  - {at: 2260ms, for: 6425ms, type: clock, nodes: [3], drift_ppm: 832}
  - {at: 19420ms, type: pause, nodes: [2, 4, "7-10"], length: 318ms}
  - {at: 24355ms, for: 21189ms, every: 1042ms, type: pause, nodes: {random: 1}, length: 1599ms}
  - {at: 17155ms, for: 16177ms, type: blocked_port, to: ["2-3", 6, 8, 11], port: data}
  - {at: 20055ms, for: 43808ms, type: read_only_disk, nodes: [2]}
