# Hundreds of nodes call one name, some of them in vain.
duration: 4s
cluster: { nodes: 300, machines: 10 }
workload: { actors: 10, rate: 5, zipf: 1, fan_out: 1 }
faults:
  - { at: 1s, for: 3s, type: partition, groups: [["0-199"], ["200-299"]] }
