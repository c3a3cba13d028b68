# Nodes exit at their timeout in different views, and all count as survivors.
version: 1
name: stop-at-timeout-in-store-outage
seed: 8300000455
duration: 50s
cluster: {nodes: 5, machines: 2}
network: {latency: 121us, jitter: 658us, loss: 0.03}
config: {membership.gossip_queue_limit: 2, registry.transfer_rate: 887KiB}
workload: {actors: 48, lifetime: 40s, rate: 3, lookup_rate: 0.5, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 2202ms, for: 15826ms, type: store_failure, nodes: all, mode: calls}
  - {at: 3008ms, type: leave, nodes: all, restart_after: 381ms, force: true, timeout: 204ms}
