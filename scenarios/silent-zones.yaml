# One zone after another falls silent, the leader included.
# Each cut drops every datagram, so the others get no sign of a failure but silence.
name: silent-zones
duration: 405s
cluster: {nodes: 6, machines: 6, zones: 3}
config: {cluster.max_pause: 300ms}
workload: {actors: 600, rate: 2000}
expect: [outage]
faults:
  - {at: 20s, for: 3s, type: partition, groups: [{zones: [0]}, {zones: [1, 2]}]}
  - {at: 35s, for: 3s, type: partition, groups: [{zones: [1]}, {zones: [0, 2]}]}
  - {at: 50s, for: 3s, type: partition, groups: [{zones: [2]}, {zones: [0, 1]}]}
  - {at: 65s, for: 3s, type: partition, groups: [{zones: [0]}, {zones: [1, 2]}]}
  - {at: 80s, for: 3s, type: partition, groups: [{zones: [1]}, {zones: [0, 2]}]}
  - {at: 95s, for: 3s, type: partition, groups: [{zones: [2]}, {zones: [0, 1]}]}
  - {at: 110s, for: 3s, type: partition, groups: [{zones: [0]}, {zones: [1, 2]}]}
  - {at: 125s, for: 3s, type: partition, groups: [{zones: [1]}, {zones: [0, 2]}]}
  - {at: 140s, for: 3s, type: partition, groups: [{zones: [2]}, {zones: [0, 1]}]}
  - {at: 155s, for: 3s, type: partition, groups: [{zones: [0]}, {zones: [1, 2]}]}
  - {at: 170s, for: 3s, type: partition, groups: [{zones: [1]}, {zones: [0, 2]}]}
  - {at: 185s, for: 3s, type: partition, groups: [{zones: [2]}, {zones: [0, 1]}]}
  - {at: 200s, for: 3s, type: partition, groups: [{zones: [0]}, {zones: [1, 2]}]}
  - {at: 215s, for: 3s, type: partition, groups: [{zones: [1]}, {zones: [0, 2]}]}
  - {at: 230s, for: 3s, type: partition, groups: [{zones: [2]}, {zones: [0, 1]}]}
  - {at: 245s, for: 3s, type: partition, groups: [{zones: [0]}, {zones: [1, 2]}]}
  - {at: 260s, for: 3s, type: partition, groups: [{zones: [1]}, {zones: [0, 2]}]}
  - {at: 275s, for: 3s, type: partition, groups: [{zones: [2]}, {zones: [0, 1]}]}
  - {at: 290s, for: 3s, type: partition, groups: [{zones: [0]}, {zones: [1, 2]}]}
  - {at: 305s, for: 3s, type: partition, groups: [{zones: [1]}, {zones: [0, 2]}]}
  - {at: 320s, for: 3s, type: partition, groups: [{zones: [2]}, {zones: [0, 1]}]}
  - {at: 335s, for: 3s, type: partition, groups: [{zones: [0]}, {zones: [1, 2]}]}
  - {at: 350s, for: 3s, type: partition, groups: [{zones: [1]}, {zones: [0, 2]}]}
  - {at: 365s, for: 3s, type: partition, groups: [{zones: [2]}, {zones: [0, 1]}]}
