# S11: name=session-21 has lost its state, although at most one process, machine or zone at a time has failed since its start at time_ns=358695088
version: 1
name: replicated
seed: 38100007724
duration: 75s
cluster: {nodes: 4, machines: 4, zones: 3}
config: {link.router_threshold: 0, membership.gossip_queue_limit: 4, registry.reclaim_window: 9s, registry.transfer_rate: 521KiB}
workload: {actors: 48, lifetime: 40s, rate: 3, lookup_rate: 0.5, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 0s, for: 21940ms, every: 1628ms, type: leave, nodes: {random: 2}, restart_after: 168ms}
  - {at: 764ms, type: crash, nodes: [2], restart_after: 9085ms, disk: stale}
  - {at: 2609ms, type: pause, nodes: [1], length: 596ms}
  - {at: 4270ms, for: 24122ms, type: read_only_disk, nodes: [1]}
  - {at: 6681ms, for: 29205ms, type: store_stall}
  - {at: 19316ms, for: 618ms, type: store_stall}
  - {at: 464950us, type: pause, nodes: [3], length: 15141ms}
  - {at: 16036844us, type: pause, nodes: [2], length: 511ms}
  - {at: 18657165us, type: pause, nodes: [2], length: 20667ms}
