# S12: node=8 name=workload-input-0: client=1: refused input=10 as EXPIRED without a cause
version: 1
name: replicated-inputs
seed: 39000001087
duration: 58s
cluster: {nodes: 9, machines: 3, zones: 3}
network: {latency: 108us, jitter: 618us, loss: 0.01}
config: {membership.gossip_queue_limit: 3, registry.reclaim_window: 3s}
workload: {actors: 20, rate: 2, inputs: {clients: 18, rate: 10, failure_share: 0.001, replicated: true}}
expect: [outage, overload]
faults:
  - {at: 0s, for: 15132ms, every: 6748ms, type: leave, nodes: {random: 3}, restart_after: 1261ms}
  - {at: 0s, for: 932ms, type: loss, to: [8], rate: 1}
  - {at: 3415ms, for: 775ms, type: loss, rate: 0.03}
  - {at: 4017ms, for: 1440ms, type: loss, rate: 0.03}
  - {at: 6164ms, for: 5590ms, type: read_only_disk, nodes: [6]}
  - {at: 16311ms, for: 2002ms, type: store_stall}
  - {at: 16424ms, for: 39ms, type: store_stall}
  - {at: 17271ms, for: 5653ms, type: store_stall}
