# One machine after another falls silent, the leader included.
# Each cut drops every datagram, so the others get no sign of a failure but silence.
name: silent-machines
duration: 290s
cluster: {nodes: 6, machines: 6, zones: 3}
config: {cluster.max_pause: 300ms}
workload: {actors: 600, rate: 2000}
expect: [outage]
faults:
  - {at: 20s, for: 3s, type: partition, groups: [[0], [1, 2, 3, 4, 5]]}
  - {at: 30s, for: 3s, type: partition, groups: [[1], [0, 2, 3, 4, 5]]}
  - {at: 40s, for: 3s, type: partition, groups: [[2], [0, 1, 3, 4, 5]]}
  - {at: 50s, for: 3s, type: partition, groups: [[3], [0, 1, 2, 4, 5]]}
  - {at: 60s, for: 3s, type: partition, groups: [[4], [0, 1, 2, 3, 5]]}
  - {at: 70s, for: 3s, type: partition, groups: [[5], [0, 1, 2, 3, 4]]}
  - {at: 80s, for: 3s, type: partition, groups: [[0], [1, 2, 3, 4, 5]]}
  - {at: 90s, for: 3s, type: partition, groups: [[1], [0, 2, 3, 4, 5]]}
  - {at: 100s, for: 3s, type: partition, groups: [[2], [0, 1, 3, 4, 5]]}
  - {at: 110s, for: 3s, type: partition, groups: [[3], [0, 1, 2, 4, 5]]}
  - {at: 120s, for: 3s, type: partition, groups: [[4], [0, 1, 2, 3, 5]]}
  - {at: 130s, for: 3s, type: partition, groups: [[5], [0, 1, 2, 3, 4]]}
  - {at: 140s, for: 3s, type: partition, groups: [[0], [1, 2, 3, 4, 5]]}
  - {at: 150s, for: 3s, type: partition, groups: [[1], [0, 2, 3, 4, 5]]}
  - {at: 160s, for: 3s, type: partition, groups: [[2], [0, 1, 3, 4, 5]]}
  - {at: 170s, for: 3s, type: partition, groups: [[3], [0, 1, 2, 4, 5]]}
  - {at: 180s, for: 3s, type: partition, groups: [[4], [0, 1, 2, 3, 5]]}
  - {at: 190s, for: 3s, type: partition, groups: [[5], [0, 1, 2, 3, 4]]}
  - {at: 200s, for: 3s, type: partition, groups: [[0], [1, 2, 3, 4, 5]]}
  - {at: 210s, for: 3s, type: partition, groups: [[1], [0, 2, 3, 4, 5]]}
  - {at: 220s, for: 3s, type: partition, groups: [[2], [0, 1, 3, 4, 5]]}
  - {at: 230s, for: 3s, type: partition, groups: [[3], [0, 1, 2, 4, 5]]}
  - {at: 240s, for: 3s, type: partition, groups: [[4], [0, 1, 2, 3, 5]]}
  - {at: 250s, for: 3s, type: partition, groups: [[5], [0, 1, 2, 3, 4]]}
