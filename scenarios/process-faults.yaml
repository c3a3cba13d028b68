# For real sockets on one machine: SIGKILL, a 20 s SIGSTOP, a restart within a second and a split,
# under load. The last 45 s have no fault, so the checkers require that every name answers again.
name: process-faults
duration: 150s
cluster: {nodes: 12, machines: 4}
workload: {actors: 12000, lifetime: 5m, rate: 5000, lookup_rate: 100, zipf: 0.8, payload: 100B}
faults:
  - {at: 10s, type: crash, nodes: [4], restart_after: 15s}
  - {at: 30s, type: pause, nodes: [0], length: 20s}
  - {at: 60s, type: crash, nodes: [7], restart_after: 500ms}
  - {at: 80s, for: 25s, type: partition, groups: [["0-7"], ["8-11"]]}
