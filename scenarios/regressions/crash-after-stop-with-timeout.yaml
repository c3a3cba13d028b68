# A host crashes during the fence of the recovery that follows a stop.
version: 1
name: crash-after-stop-with-timeout
seed: 3
duration: 7s
cluster: {nodes: 2, machines: 2}
workload: {actors: 12, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
network: {latency: 5ms}
expect: [outage, overload]
faults:
  - {at: 4s, type: crash, nodes: [1], restart_after: 1s}
  - {at: 1500ms, type: leave, nodes: all, restart_after: 400ms, force: true, timeout: 100ms}
