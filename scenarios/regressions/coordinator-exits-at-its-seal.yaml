# P5: a stopping coordinator exited at its own seal, which lost the command.
version: 1
name: coordinator-exits-at-its-seal
seed: 38000004636
duration: 159s
cluster: {nodes: 4, machines: 4, zones: 3}
config: {cluster.max_pause: 300ms}
workload: {actors: 48, lifetime: 40s, rate: 3, lookup_rate: 0.5, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 2535ms, for: 2764ms, type: loss, to: [2], rate: 1, min_size: 320B}
  - {at: 6590ms, for: 11487ms, type: loss, rate: 0.38}
  - {at: 6590ms, for: 11487ms, every: 1517ms, type: crash, nodes: {random: 1}, restart_after: 184ms, disk: empty}
  - {at: 8877ms, type: pause, nodes: [2], length: 9906ms}
  - {at: 8969ms, type: crash, nodes: [2], restart_after: 19255ms}
  - {at: 9063ms, for: 5660ms, type: partition, groups: [[2], [1]]}
  - {at: 9856ms, type: wire, nodes: [0], max_version: 7}
  - {at: 9856ms, type: leave, nodes: [0], restart_after: 496ms, force: true}
  - {at: 14055ms, type: wire, nodes: [0], max_version: 6}
  - {at: 14055ms, type: leave, nodes: [0], restart_after: 185ms, force: true}
  - {at: 16510ms, type: wire, nodes: all, max_version: 7}
  - {at: 16510ms, for: 12s, every: 1s, type: wire, nodes: {random: 1}, activate: 7}
  - {at: 16510ms, type: leave, nodes: [0], restart_after: 771ms, force: true}
  - {at: 17281ms, for: 24866ms, type: slow, nodes: [0], factor: 53}
  - {at: 18499ms, type: pause, nodes: [3], length: 7439ms}
  - {at: 18574ms, type: leave, nodes: [2], restart_after: 600ms, force: true}
  - {at: 20520ms, type: leave, nodes: [3], restart_after: 239ms, force: true}
  - {at: 22160ms, type: leave, nodes: [1], restart_after: 858ms, force: true}
  - {at: 7706617us, type: leave, nodes: [0], restart_after: 2681ms}
  - {at: 9520779us, for: 68479221us, type: delay, latency: 1ms, jitter: 2ms}
  - {at: 88s, type: recover, nodes: all, token_floor: 412316860416}
