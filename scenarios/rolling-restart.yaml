# Every node restarts gracefully in turn at the per-node peak rate. For sockets on one machine.
name: rolling-restart
duration: 105s
cluster: {nodes: 12, machines: 4}
workload: {actors: 30000, rate: 40000, lookup_rate: 100, zipf: 0.8, payload: 100B}
faults:
  - {at: 15s, type: leave, nodes: [0], restart_after: 2s}
  - {at: 22s, type: leave, nodes: [1], restart_after: 2s}
  - {at: 29s, type: leave, nodes: [2], restart_after: 2s}
  - {at: 36s, type: leave, nodes: [3], restart_after: 2s}
  - {at: 43s, type: leave, nodes: [4], restart_after: 2s}
  - {at: 50s, type: leave, nodes: [5], restart_after: 2s}
  - {at: 57s, type: leave, nodes: [6], restart_after: 2s}
  - {at: 64s, type: leave, nodes: [7], restart_after: 2s}
  - {at: 71s, type: leave, nodes: [8], restart_after: 2s}
  - {at: 78s, type: leave, nodes: [9], restart_after: 2s}
  - {at: 85s, type: leave, nodes: [10], restart_after: 2s}
  - {at: 92s, type: leave, nodes: [11], restart_after: 2s}
