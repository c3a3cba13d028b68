# Nodes that pause as often as a healthy node may must not count as stalled.
version: 1
name: frequent-pauses
duration: 100s
cluster: {nodes: 9, machines: 9}
workload: {actors: 90, rate: 30}
expect: [outage]
faults:
  - {at: 1s, for: 60s, every: 3510ms, type: pause, nodes: [1], length: 2s}
  - {at: 1s, for: 60s, every: 2410ms, type: pause, nodes: [2], length: 900ms}
  - {at: 1s, for: 60s, every: 2110ms, type: pause, nodes: [3], length: 600ms}
  - {at: 1s, for: 60s, every: 3950ms, type: pause, nodes: [4], length: 2s}
