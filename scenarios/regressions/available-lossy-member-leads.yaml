# A member that loses most datagrams must neither lead nor hold up its side.
version: 1
name: available-lossy-member-leads
seed: 9
duration: 40s
cluster: {nodes: 5, machines: 5}
config: {ownership.policy: available}
workload: {actors: 20, rate: 20}
expect: [outage, overload]
faults:
  - {at: 2s, for: 33s, type: loss, from: [1], rate: 0.93}
  - {at: 5s, for: 5600ms, type: partition, groups: [[3, 4], [0, 1, 2]]}
