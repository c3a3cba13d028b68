# An uneven split, then three sides of which none has a quorum. Run under both ownership policies.
name: policy-comparison
duration: 130s
cluster: {nodes: 60, machines: 12}
workload: {actors: 30000, lifetime: 30m, rate: 50, lookup_rate: 2, zipf: 0.8, payload: 100B}
faults:
  - {at: 10s, for: 30s, type: partition, groups: [["0-14"], ["15-59"]]}
  - {at: 65s, for: 30s, type: partition, groups: [["0-19"], ["20-39"], ["40-59"]]}
