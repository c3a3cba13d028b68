# P5: 30.0 s after the last fault at time_ns=11331184134, the view of node=0 has member=1 dead or absent; expected live with generation=3
version: 1
name: small
seed: 6971
duration: 42s
cluster: {nodes: 4, machines: 4}
faults:
  - {at: 1308ms, for: 1s, every: 843ms, type: leave, nodes: {random: 1}}
  - {at: 2s, for: 7s, type: slow, nodes: [1], factor: 2580}
  - {at: 2s, for: 9s, type: slow, nodes: [1], factor: 113}
