# After two stops in one outage of the store, a host crashes before it has written its rows.
version: 1
name: crash-after-second-stop
seed: 1
duration: 55s
cluster: {nodes: 2, machines: 2}
workload: {actors: 6, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 1s, for: 18s, type: store_stall}
  - {at: 3s, type: leave, nodes: all, restart_after: 1s, force: true, timeout: 2s}
  - {at: 10s, type: leave, nodes: all, restart_after: 1s, force: true, timeout: 2s}
  - {at: 17s, type: crash, nodes: [1]}
