# Under the available policy a split gives a name an owner on each side.
name: two-matches
duration: 90s
cluster: {nodes: 5, machines: 5}
config: {ownership.policy: available}
workload: {actors: 20, rate: 50, lookup_rate: 1, zipf: 0, payload: 100B}
faults:
  - {at: 5s, for: 20s, type: partition, groups: [["0-2"], ["3-4"]]}
