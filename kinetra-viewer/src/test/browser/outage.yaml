duration: 60s
expect: outage
cluster: { nodes: 5 }
workload: { actors: 40, rate: 30, lifetime: 6s, fan_out: 1, traced_share: 0.5 }
faults:
  - { at: 5s, for: 20s, type: partition, groups: [["0-1"], ["2-3"], ["4"]] }
