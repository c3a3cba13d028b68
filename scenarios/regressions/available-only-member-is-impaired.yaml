# Healthy joiners have no good path to the only member, so they found a side.
version: 1
name: available-only-member-is-impaired
seed: 5120011660
duration: 99s
cluster: {nodes: 3, machines: 3}
network: {latency: 5577us, jitter: 449us, loss: 0.01}
config: {ownership.policy: available}
workload: {actors: 89, lifetime: 39s, rate: 38, lookup_rate: 12.5, zipf: 0.8, local_share: 1, durable_share: 1}
expect: [outage, overload]
faults:
  - {at: 5228ms, type: loss, from: [2], rate: 1, min_size: 123B}
  - {at: 5508ms, for: 17227ms, every: 620ms, type: crash, nodes: [0], restart_after: 675ms}
  - {at: 8704ms, for: 1705ms, type: loss, rate: 0.61}
  - {at: 18783ms, for: 44585ms, type: slow, nodes: [1], factor: 62087}
