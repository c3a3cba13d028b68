# S11: the heir dropped its copy, because the source of the last move still had the name.
version: 1
name: source-outlasts-failed-target
seed: 39000005765
duration: 86s
cluster: {nodes: 3, machines: 3}
config: {link.router_threshold: 0}
workload: {actors: 48, lifetime: 40s, rate: 3, lookup_rate: 0.5, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 5643ms, for: 32ms, type: delay, from: [1], latency: 62ms, jitter: 1970ms}
  - {at: 13044ms, for: 1378ms, type: slow, nodes: [1], factor: 1906}
  - {at: 14805ms, type: wire, nodes: [0, 2], max_version: 7}
  - {at: 14805ms, type: leave, nodes: [0, 2], restart_after: 861ms, force: true}
  - {at: 16892ms, for: 4ms, type: delay, to: [1], latency: 3ms, jitter: 1ms}
  - {at: 19473ms, type: wire, nodes: [0, 2], max_version: 6}
  - {at: 19473ms, type: leave, nodes: [0, 2], restart_after: 576ms, force: true}
  - {at: 20049ms, for: 6110ms, type: slow, nodes: [0, 2], factor: 46}
  - {at: 22411ms, type: wire, nodes: all, max_version: 7}
  - {at: 22411ms, for: 12s, every: 1s, type: wire, nodes: {random: 1}, activate: 7}
  - {at: 22411ms, type: leave, nodes: [2], restart_after: 255ms, force: true}
  - {at: 22666ms, for: 27786ms, type: slow, nodes: [2], factor: 14}
  - {at: 24209ms, type: leave, nodes: [0], restart_after: 599ms, force: true}
  - {at: 26354ms, type: leave, nodes: [1], restart_after: 733ms, force: true}
  - {at: 1651ms, for: 7ms, type: store_stall}
  - {at: 5756ms, for: 7129ms, type: store_stall}
  - {at: 6169ms, for: 4869ms, type: store_stall}
  - {at: 42130033us, for: 6195ms, type: loss, from: [2], rate: 1}
