# S2: node=1 generation=10 was evicted by view number=8201 although it had been healthy for 10 s
version: 1
name: small
seed: 76843
duration: 43s
cluster: {nodes: 21, machines: 5}
network: {latency: 937us, jitter: 399us}
workload: {actors: 664, lifetime: 38s, rate: 0.75, lookup_rate: 0.75}
faults:
  - {at: 14372ms, for: 11s, type: loss, rate: 0.3}
  - {at: 14372ms, for: 11s, every: 817ms, type: crash, nodes: {random: 1}, restart_after: 1083ms}
  - {at: 17045ms, for: 11800ms, type: partition, groups: [["5-6", 11, 18, 20], ["0-4", "7-10", "12-17", 19]]}
  - {at: 20s, type: leave, nodes: [7], restart_after: 22500ms}
