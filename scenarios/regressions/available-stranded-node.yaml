# P5: 30.0 s after the last fault at time_ns=8551184134, the view of node=1 has member=19 dead or absent; expected live with generation=5
version: 1
name: small
seed: 92880
duration: 39s
cluster: {nodes: 20, machines: 4}
config: {ownership.policy: available}
faults:
  - {at: 1s, type: pause, nodes: [19], length: 7s}
  - {at: 1s, type: partition, groups: [[0, 8, "10-13", "16-18"], ["1-7", 9, "14-15", 19]]}
