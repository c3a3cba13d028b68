# The split of heal-storm.yaml under naive settings: registry transfers are unpaced, gossip has no budget
# or priority, and timeouts are short and fixed. The state exchange of the heal fills
# the links: the probe p99 rises about 30 times, and in some runs live nodes are marked dead.
name: heal-storm-naive
duration: 35s
cluster: {nodes: 1000, machines: 40}
network: {bandwidth: 100Mbit, queue: 256KiB}
config:
  registry.transfer_rate: 1024GiB
  membership.recontact_duration: 0
  membership.sync_interval: 0
  membership.gossip_budget: 16MiB
  membership.gossip_fanout: 64
  membership.gossip_interval: 50ms
  membership.gossip_priority: false
  membership.probe_timeout: 250ms
  membership.min_verdict_timeout: 625ms
  membership.max_verdict_timeout: 625ms
  membership.verify_suspicions: false
  membership.local_health: false
workload: {actors: 3000000, lifetime: 30m, rate: 50, lookup_rate: 2, zipf: 0.8, payload: 100B}
faults:
  - {at: 5s, for: 15s, type: partition, groups: [["0-499"], ["500-999"]]}
