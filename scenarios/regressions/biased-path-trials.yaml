# S2: node=1 generation=3 was evicted by view number=4 although it had been healthy for 10 s
version: 1
name: small
seed: 6
duration: 40s
cluster: {nodes: 15, machines: 15}
network: {latency: 107us, jitter: 2590us, loss: 0.01}
config: {ownership.policy: exclusive}
workload: {actors: 331, lifetime: 108s, rate: 1.5, lookup_rate: 1.5, zipf: 1.2}
expect: [outage, overload]
faults:
  - {at: 5338ms, type: partition, groups: [["1-2", "8-11", 14], [0, "3-7", 12]]}
  - {at: 7979ms, type: delay, latency: 118ms, jitter: 1ms}
