# Members that slept through their eviction must not evict those that kept running.
version: 1
name: available-paused-side-evicts
seed: 5120035064
duration: 89s
cluster: {nodes: 12, machines: 4}
network: {latency: 114us, jitter: 2128us}
config: {membership.gossip_queue_limit: 2, ownership.policy: available, registry.transfer_rate: 72KiB, routing.cache_size: 5}
workload: {actors: 20, rate: 5}
expect: [outage, overload]
faults:
  - {at: 7793ms, for: 11337ms, every: 1727ms, type: crash, nodes: {random: 1}, restart_after: 4885ms, disk: stale}
  - {at: 11778ms, for: 42219ms, type: loss, from: ["5-8"], to: [11], rate: 1}
  - {at: 13305ms, type: pause, nodes: ["0-2", 4, "10-11"], length: 4461ms}
  - {at: 22770ms, for: 23607ms, every: 419ms, type: crash, nodes: {random: 1}, restart_after: 571ms}
