# P2: observer=8 marked node=9 generation=5 dead 23.683 s after its crash at time_ns=22515184134; expected at most 15 s
version: 1
name: small
seed: 78677
duration: 46s
cluster: {nodes: 10, machines: 4}
faults:
  - {at: 13224ms, for: 19s, every: 1740ms, type: crash, nodes: {random: 1}, restart_after: 300ms, disk: empty}
  - {at: 13s, type: slow, nodes: [2, "4-7"], factor: 4752}
