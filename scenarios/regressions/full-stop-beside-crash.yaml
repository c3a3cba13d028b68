# The heirs of a crashed host exit during their exchange of copies.
version: 1
name: full-stop-beside-crash
seed: 9440000075
duration: 11s
cluster: {nodes: 3, machines: 3}
config: {registry.transfer_rate: 372KiB}
workload: {actors: 3, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 2s, type: max_pause, nodes: {random: 1}, value: 300ms}
  - {at: 3255ms, type: pause, nodes: {random: 1}, length: 1s}
  - {at: 3500ms, type: crash, nodes: [1]}
  - {at: 4s, type: leave, nodes: all, restart_after: 1s, force: true, timeout: 593ms}
