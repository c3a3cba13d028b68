# S2: node=1 generation=1 was evicted by view number=11 although it had been healthy for 10 s
version: 1
name: small
seed: 86000000027
duration: 111s
cluster: {nodes: 12, machines: 6}
network: {latency: 2371us, jitter: 27us, mtu: 1280}
config: {link.router_threshold: 0}
workload: {actors: 115, lifetime: 80s, rate: 2.25, lookup_rate: 0.75, zipf: 1.2, payload: 4207B, durable_share: 1}
expect: [outage, overload]
faults:
  - {at: 2673ms, type: leave, nodes: [0, 2, "9-11"], restart_after: 5925ms}
  - {at: 7829ms, for: 3903ms, type: loss, to: [1], rate: 0.78}
  - {at: 12945ms, for: 8640ms, type: loss, to: ["1-3", 5, "7-11"], rate: 1}
  - {at: 18177ms, for: 21904ms, every: 580ms, type: pause, nodes: [1, "3-4", "6-11"], length: 545ms}
  - {at: 22108ms, type: pause, nodes: [7], length: 53717ms}
  - {at: 26159ms, for: 4436ms, type: partition, groups: [[10], ["0-9", 11]]}
  - {at: 2405ms, for: 27021ms, type: store_stall}
  - {at: 20472ms, for: 16417ms, type: store_stall}
