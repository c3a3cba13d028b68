# A queue's backlog must drain at the restored rate once a bandwidth fault has ended.
version: 1
name: bandwidth-backlog
seed: 312
duration: 46s
cluster: {nodes: 39, machines: 16}
workload: {actors: 1159, lifetime: 71s, rate: 2, lookup_rate: 1, zipf: 1.2, payload: 6173B, local_share: 0.3}
faults:
  - {at: 22033ms, for: 19378ms, type: bandwidth, rate: 856kbit}
