# A member and then the leader are killed under load and restarted at once with their directories.
name: restart-at-once
duration: 12s
cluster: {nodes: 4, machines: 4}
workload: {actors: 60000, rate: 40000}
faults:
  - {at: 3s, type: crash, nodes: [3], restart_after: 1ms}
  - {at: 8s, type: crash, nodes: [0], restart_after: 1ms}
