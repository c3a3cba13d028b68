# Messages that wait for a migrating actor must not overtake earlier ones that were returned to the sender.
version: 1
name: order-drain-127
seed: 127
duration: 10s
cluster: {nodes: 6, machines: 6}
network: {latency: 1800us}
workload: {actors: 12, rate: 60, payload: 3000B, local_share: 0.3}
faults:
  - {at: 0s, for: 8s, type: loss, rate: 0.45}
  - {at: 1s, for: 6s, every: 700ms, type: leave, nodes: {random: 1}, restart_after: 500ms}
  - {at: 1500ms, type: crash, nodes: {random: 1}, restart_after: 1s}
