# The split of heal-storm.yaml under naive settings: registry transfers are unpaced, gossip has no budget
# or priority, and timeouts are short and fixed, without indirect probes. Gossip fills the links at the
# split and again at the heal. The probe p99 rises about 30 times, and seed 1 fails S2 in the first flood.
name: heal-storm-naive
duration: 20s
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
  membership.indirect_probe_count: 0
  membership.probe_timeout: 250ms
  membership.min_verdict_timeout: 625ms
  membership.max_verdict_timeout: 625ms
  membership.verify_suspicions: false
  membership.local_health: false
workload: {actors: 3000000, lifetime: 30m, rate: 50, lookup_rate: 2, zipf: 0.8, payload: 100B}
faults:
  - {at: 2s, for: 13s, type: partition, groups: [["0-499"], ["500-999"]]}
