# Only a restarted node knew the view in which two survivors were a quorum, and a recovery evicted them.
version: 1
name: last-view-only-on-a-disk
seed: 730612
duration: 45s
cluster: {nodes: 4, machines: 4}
expect: [outage, overload]
faults:
  - {at: 1s, for: 10s, type: loss, from: [0], to: ["1-2"], rate: 1}
  - {at: 3s, type: leave, nodes: [3]}
  - {at: 11s, type: crash, nodes: [0], restart_after: 1s}
