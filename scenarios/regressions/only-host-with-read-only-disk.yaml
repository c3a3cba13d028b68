# P5: name=session-116 did not answer node=0 (unavailable); the last fault had been over 30 s before, at time_ns=14914077347
version: 1
name: only-host-with-read-only-disk
seed: 39000018899
duration: 98s
cluster: {nodes: 2, machines: 2, zones: 2, non_hosts: [0]}
workload: {actors: 48, lifetime: 40s, rate: 3, lookup_rate: 0.5, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 4106ms, for: 9050ms, every: 372ms, type: leave, nodes: {random: 1}, restart_after: 1428ms, force: true}
  - {at: 3531ms, for: 654ms, type: slow_handler, length: 179ms, busy_share: 0.8, parallel: true}
  - {at: 7502ms, for: 55107ms, type: read_only_disk, nodes: [0]}
