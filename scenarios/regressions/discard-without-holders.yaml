# A draining host loses its only holder before that has confirmed a move's discard record.
version: 1
name: discard-without-holders
seed: 9700000063
duration: 68s
cluster: {nodes: 6, machines: 3, zones: 3}
network: {latency: 294us, jitter: 19us, mtu: 1280}
config: {cluster.max_pause: 300ms, registry.reclaim_window: 5s, registry.transfer_rate: 3138KiB, replication.max_copy_size: 12KiB}
workload: {actors: 48, lifetime: 40s, rate: 3, lookup_rate: 0.5, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 3083ms, for: 29599ms, type: slow_handler, length: 375ms, busy_share: 0.9}
  - {at: 6046ms, type: crash, nodes: [5], restart_after: 2ms, disk: empty, witnessed: true}
  - {at: 6049ms, for: 23868ms, every: 1100ms, type: leave, nodes: {random: 2}, restart_after: 488ms}
  - {at: 6111ms, type: crash, nodes: [0], restart_after: 299ms, witnessed: true}
  - {at: 15433ms, for: 1200ms, every: 450ms, type: pause, nodes: {random: 1}, length: 300ms}
  - {at: 1356ms, type: wire, nodes: ["0-5"], max_version: 7}
  - {at: 1356ms, type: leave, nodes: ["0-5"], restart_after: 186ms, force: true}
  - {at: 3794ms, type: wire, nodes: ["0-5"], max_version: 6}
  - {at: 3794ms, type: leave, nodes: ["0-5"], restart_after: 750ms, force: true}
  - {at: 6928ms, type: wire, nodes: all, max_version: 7}
  - {at: 6928ms, for: 12s, every: 1s, type: wire, nodes: {random: 1}, activate: 7}
  - {at: 6928ms, type: leave, nodes: [1, 4], restart_after: 443ms, force: true}
  - {at: 9315ms, type: leave, nodes: [0, 5], restart_after: 799ms, force: true}
  - {at: 11737ms, type: leave, nodes: ["2-3"], restart_after: 293ms, force: true}
  - {at: 20501028us, for: 2138ms, type: partition, groups: [["2-3"], ["0-1", "4-5"]]}
  - {at: 25725312us, type: pause, nodes: [0], length: 5053ms}
