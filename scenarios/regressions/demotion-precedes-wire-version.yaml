# run: the process ended with java.lang.IllegalStateException
# Node 2 gets its host's demotion before the view that activates wire version 7.
version: 1
name: demotion-precedes-wire-version
seed: 1
duration: 50s
cluster: {nodes: 3, machines: 3}
config: {wire.max_version: 6}
workload: {actors: 48, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 0s, type: wire, nodes: all, max_version: 7}
  - {at: 1s, type: leave, nodes: [0], restart_after: 500ms, force: true}
  - {at: 3s, type: leave, nodes: [1], restart_after: 500ms, force: true}
  - {at: 5s, type: leave, nodes: [2], restart_after: 500ms, force: true}
  - {at: 9s, for: 4s, type: store_stall}
  - {at: 10s, type: leave, nodes: all, restart_after: 4s, force: true}
  - {at: 11s, for: 500ms, type: blocked_port, port: control, to: [2]}
  - {at: 11s, type: wire, nodes: [0, 1], activate: 7}
