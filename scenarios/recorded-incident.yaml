# For real sockets: 30 processes through every kind of fault that a replay infers.
name: recorded-incident
duration: 130s
cluster: {nodes: 30, machines: 10}
config: {recording.segment_duration: 20s}
workload: {actors: 30000, lifetime: 10m, rate: 100, lookup_rate: 5, zipf: 0.8, payload: 100B}
faults:
  - {at: 5s, for: 50s, type: loss, rate: 0.03}
  - {at: 8s, for: 20s, every: 4s, type: pause, nodes: {random: 1}, length: 1500ms}
  - {at: 12s, type: crash, nodes: {machines: [2]}, restart_after: 15s, disk: empty}
  - {at: 32s, type: pause, nodes: [17], length: 12s}
  - {at: 48s, type: crash, nodes: [21], restart_after: 500ms}
  - {at: 58s, for: 8s, type: delay, from: [3, 4], latency: 150ms, jitter: 100ms}
  - {at: 70s, for: 15s, type: partition, groups: [["0-21"], ["22-29"]]}
  - {at: 95s, for: 12s, type: loss, to: [12], rate: 1}
  - {at: 112s, type: leave, nodes: [9], restart_after: 5s}
  - {at: 118s, type: crash, nodes: [27]}
