# Leases continue at 60% loss, but no view reports the crash.
version: 1
name: crash-under-heavy-loss
duration: 25s
cluster: {nodes: 48, machines: 16}
workload: {actors: 48, rate: 0.2}
expect: [outage, overload]
faults:
  - {at: 3s, type: crash, nodes: [22]}
  - {at: 4s, type: loss, rate: 0.6}
