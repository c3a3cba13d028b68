# P2: observer=2 marked node=0 generation=1 dead 16.5 s after its crash; expected at most 15 s
version: 1
name: observer-pauses-twice
seed: 1
duration: 70s
cluster: {nodes: 3}
config: {cluster.max_pause: 5s}
expect: [outage]
faults:
  - {at: 5s, type: crash, nodes: ["0-1"], restart_after: 25s}
  - {at: 5s, type: pause, nodes: [2], length: 5s}
  - {at: 15s, type: pause, nodes: [2], length: 5s}
