# S9: in the next 4 s, 6 of the 455 traced requests between nodes that were neither slow nor returning failed
version: 1
name: small
seed: 75000006125
duration: 93s
cluster: {nodes: 13, machines: 6}
network: {latency: 121us, jitter: 43us, loss: 0.03}
config: {link.router_threshold: 0}
workload: {actors: 600, rate: 9.75, lookup_rate: 3, zipf: 0.8, fan_out: 2, local_share: 1, durable_share: 1, relay: {pairs: 28, rate: 11.5, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 12918ms, for: 44853ms, type: loss, from: [7], to: ["0-6", "9-12"], rate: 1}
  - {at: 19189ms, for: 1038ms, type: corrupt, rate: 0.05}
  - {at: 3910ms, for: 25646ms, type: slow_handler, length: 933ms, busy_share: 0.9}
