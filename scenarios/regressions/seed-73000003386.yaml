# S10: the one-way message_id=1-0-3979 to name=relay-4 was dropped by node=2 with reason=overloaded (the actor stops too often to keep up), which no fault explains, nor any load on its path
version: 1
name: small
seed: 73000003386
duration: 95s
cluster: {nodes: 3, machines: 3}
network: {latency: 6768us, jitter: 861us, loss: 0.03, mtu: 1280}
config: {link.router_threshold: 0, registry.reclaim_window: 5s, registry.transfer_rate: 76KiB}
workload: {actors: 42, lifetime: 173s, rate: 9.25, lookup_rate: 9.25, zipf: 0.8, local_share: 0.3, relay: {pairs: 7, rate: 30.5, stop_share: 0.5}}
expect: [outage, overload]
faults:
  - {at: 16882ms, for: 42292ms, type: partition, groups: [[2], [0]]}
  - {at: 19282ms, for: 26300ms, type: partition, groups: [[1], [0, 2]]}
  - {at: 20991ms, type: delay, to: [1], latency: 95ms, jitter: 91ms}
