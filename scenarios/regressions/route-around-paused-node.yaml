# Later messages went around a paused node before its eviction, which S10 took for a loss.
version: 1
name: route-around-paused-node
seed: 8701701966
duration: 65s
cluster: {nodes: 5, machines: 5}
workload: {actors: 21, lifetime: 36s, rate: 20.25, lookup_rate: 5, zipf: 1.2, match: {size: 4, tick_rate: 4, placement: automatic}, relay: {pairs: 10, rate: 26}}
expect: [outage, overload]
faults:
  - {at: 9705ms, for: 11094ms, type: loss, rate: 0.45}
  - {at: 9705ms, for: 11094ms, every: 1678ms, type: leave, nodes: {random: 1}, restart_after: 195ms}
  - {at: 10520ms, for: 7156ms, type: bandwidth, rate: 375kbit}
  - {at: 10669ms, type: pause, nodes: [1, 3], length: 2008ms}
  - {at: 11545ms, type: pause, nodes: [4], length: 1254ms}
  - {at: 20683ms, type: pause, nodes: [4], length: 7982ms}
  - {at: 23249ms, type: pause, nodes: [4], length: 742ms}
  - {at: 28676ms, type: pause, nodes: [4], length: 1281ms}
