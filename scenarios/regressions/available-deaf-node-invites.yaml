# The invitations of a deaf node must not keep joiners from founding a side.
version: 1
name: available-deaf-node-invites
seed: 5120170117
duration: 95s
cluster: {nodes: 3, machines: 3}
config: {ownership.policy: available}
workload: {actors: 38, lifetime: 47s, rate: 45, lookup_rate: 15, fan_out: 2, local_share: 0.3}
expect: [outage, overload]
faults:
  - {at: 8633ms, type: loss, rate: 0.01}
  - {at: 12281ms, for: 47246ms, type: loss, to: [1], rate: 1}
  - {at: 13071ms, for: 8478ms, type: partition, groups: [[2], [0]]}
  - {at: 23036ms, for: 3141ms, type: partition, groups: [[1], [0], [2]]}
  - {at: 22146279us, type: crash, nodes: [0], restart_after: 5506ms}
