# S9: the last other machine fails while most disks are read-only, so no view can sync the pairs within one machine.
version: 1
name: worse-pair-without-disks
seed: 39000008807
duration: 125s
cluster: {nodes: 5, machines: 2}
config: {membership.gossip_queue_limit: 5, registry.reclaim_window: 2s, routing.cache_size: 29}
workload: {actors: 48, lifetime: 40s, rate: 3, lookup_rate: 0.5, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 18199ms, for: 2730ms, type: loss, rate: 0.03}
  - {at: 18241ms, type: crash, nodes: [3], restart_after: 12579ms, disk: stale}
  - {at: 20115ms, type: pause, nodes: [2], length: 293ms}
  - {at: 20876ms, for: 581ms, type: loss, to: [2], rate: 1}
  - {at: 88241ms, type: pause, nodes: [2], length: 854ms}
  - {at: 12111ms, for: 24022ms, type: blocked_port, from: [4], port: data}
  - {at: 17529ms, for: 40103ms, type: read_only_disk, nodes: ["0-2"]}
  - {at: 17909ms, for: 9540ms, type: store_stall}
  - {at: 19657ms, for: 3889ms, type: store_stall}
