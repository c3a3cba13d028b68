# S7: name=session-6 did not answer node=0 (unavailable); all 149 calls since time_ns=38587496975 had failed although a quorum had been well connected, with no new fault since time_ns=27865184134
version: 1
name: small
seed: 95000206
duration: 60s
cluster: {nodes: 2, machines: 2}
network: {latency: 7312us, jitter: 20us, mtu: 1280}
workload: {actors: 2, lifetime: 18s, rate: 9, match: {size: 1, tick_rate: 15, placement: automatic}}
expect: [outage, overload]
faults:
  - {at: 13s, type: pause, nodes: [0], length: 1s}
  - {at: 13s, for: 6s, type: partition, groups: [[0], [1]]}
  - {at: 15s, for: 11s, type: loss, rate: 0.26}
  - {at: 15s, for: 11s, every: 1233ms, type: leave, nodes: {random: 1}, restart_after: 434ms}
  - {at: 26500ms, for: 1s, type: partition, groups: [[1], [0]]}
