# A side must not wait for a quorum that needs a member which loses most datagrams.
version: 1
name: available-quorum-needs-lossy-member
seed: 417029211
duration: 93s
cluster: {nodes: 41, machines: 2}
config: {ownership.policy: available}
workload: {actors: 195, lifetime: 11s, rate: 3, lookup_rate: 0.75, zipf: 1.2, durable_share: 0.2}
expect: [outage, overload]
faults:
  - {at: 24405ms, for: 33398ms, type: loss, from: [8], rate: 0.93}
  - {at: 27429ms, for: 5586ms, type: partition, groups: [["21-40"], ["0-20"]]}
