# S6: the last backup drains during a stall of the store, so a moved state has nowhere to be confirmed.
version: 1
name: last-backup-drains-without-store
seed: 39000013567
duration: 72s
cluster: {nodes: 7, machines: 7, zones: 3, non_hosts: [0, 2, "4-6"]}
config: {membership.gossip_queue_limit: 13, routing.cache_size: 22}
workload: {actors: 48, lifetime: 40s, rate: 3, lookup_rate: 0.5, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 11624ms, for: 24328ms, every: 4465ms, type: leave, nodes: {random: 2}, restart_after: 125ms, force: true}
  - {at: 6034ms, for: 21080ms, type: store_stall}
