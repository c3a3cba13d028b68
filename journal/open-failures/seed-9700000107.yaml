# S11: name=session-10 has lost its state, although at most one process, machine or zone at a time has failed since its start at time_ns=6113879628
version: 1
name: replicated
seed: 9700000107
duration: 63s
cluster: {nodes: 9, machines: 3}
network: {latency: 594us, jitter: 10us}
config: {cluster.max_pause: 250ms, link.router_threshold: 0, membership.gossip_queue_limit: 2, registry.transfer_rate: 138KiB, routing.cache_size: 51}
workload: {actors: 48, lifetime: 40s, rate: 3, lookup_rate: 0.5, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 4031ms, for: 1s, every: 375ms, type: pause, nodes: {random: 1}, length: 250ms}
  - {at: 17611ms, for: 5849ms, type: delay, to: ["3-5"], latency: 16ms, jitter: 10ms}
  - {at: 18707ms, type: max_pause, nodes: {random: 1}, value: 1s}
  - {at: 18858ms, for: 1442ms, type: loss, from: [0, 3, 6, 8], rate: 1}
  - {at: 19078ms, type: leave, nodes: ["0-2", "4-8"], restart_after: 8791ms, force: true, timeout: 2091ms}
