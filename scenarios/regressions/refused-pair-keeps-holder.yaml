# P5: while the disks cannot be written, a pair change that no view can grant keeps a draining holder from leaving.
version: 1
name: refused-pair-keeps-holder
seed: 39000013280
duration: 110s
cluster: {nodes: 3, machines: 3}
network: {latency: 1404us, jitter: 31us}
config: {registry.transfer_rate: 479KiB, routing.cache_size: 6}
workload: {actors: 48, lifetime: 40s, rate: 3, lookup_rate: 0.5, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 4348ms, for: 15219ms, every: 388ms, type: leave, nodes: {random: 1}, restart_after: 558ms, force: true}
  - {at: 15749ms, for: 58616ms, type: read_only_disk, nodes: [0]}
  - {at: 106ms, for: 5905ms, type: store_stall}
  - {at: 14605ms, for: 1894ms, type: store_stall}
  - {at: 17546ms, for: 2402ms, type: store_stall}
