# S6: in a planned move, activation=18:298346420771 of name=session-51 was shut down, although another node could have taken it
version: 1
name: small
seed: 74000000110
duration: 83s
cluster: {nodes: 32, machines: 32}
network: {latency: 175us, jitter: 38us, loss: 0.03}
config: {ownership.policy: available}
workload: {actors: 162, rate: 1.25, lookup_rate: 1.25, zipf: 1.2, durable_share: 1}
expect: [outage, overload]
faults:
  - {at: 24252ms, for: 23450ms, every: 1442ms, type: leave, nodes: {random: 8}, restart_after: 139ms}
  - {at: 16567ms, for: 29855ms, type: store_stall}
  - {at: 29462ms, for: 584ms, type: store_stall}
