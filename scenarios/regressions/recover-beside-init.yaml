# Every disk was emptied. Nodes that had only heard of the old cluster recovered it, while the others founded a new one.
version: 1
name: recover-beside-init
seed: 721260
duration: 110s
cluster: {nodes: 9, machines: 3}
workload: {actors: 1, rate: 1.75}
expect: [outage, overload]
faults:
  - {at: 20200ms, type: crash, nodes: [0, "4-5", 7], restart_after: 13ms, disk: empty}
  - {at: 23900ms, for: 14s, every: 683ms, type: crash, nodes: {random: 1}, restart_after: 388ms, disk: empty}
  - {at: 28200ms, type: crash, nodes: [2], restart_after: 200ms}
  - {at: 67s, type: recover, nodes: all, token_floor: 274877906944}
