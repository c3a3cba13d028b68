# A member whose view lacked the prober dropped its pings, and was marked dead while alive.
version: 1
name: ping-from-another-view
seed: 24143
duration: 68s
cluster: {nodes: 7, machines: 3}
config: {ownership.policy: available}
workload: {actors: 14, lifetime: 66s, rate: 10, lookup_rate: 2.25, zipf: 1.2, local_share: 1}
faults:
  - {at: 12545ms, for: 813ms, type: partition, groups: [[2], ["0-1", "3-6"]]}
  - {at: 13427ms, for: 4076ms, type: corrupt, to: [3, "5-6"], rate: 0.03}
  - {at: 19027ms, for: 6116ms, type: partition, groups: [["0-2"], [4, 6], [3, 5]]}
  - {at: 19259ms, type: crash, nodes: [5], restart_after: 10993ms}
  - {at: 23205ms, type: crash, nodes: [1], restart_after: 9581ms, disk: empty}
  - {at: 25355470us, for: 4595ms, type: partition, groups: [[0], ["2-4"]]}
