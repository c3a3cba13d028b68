version: 1
name: observer-pauses-twice
seed: 1
duration: 70s
cluster: {nodes: 3}
config: {cluster.max_pause: 4666ms}
expect: [outage]
faults:
  - {at: 5s, type: crash, nodes: ["0-1"], restart_after: 25s}
  - {at: 5s, type: pause, nodes: [2], length: 4666ms}
  - {at: 15s, type: pause, nodes: [2], length: 4666ms}
