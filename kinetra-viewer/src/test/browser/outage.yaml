duration: 70s
expect: outage
cluster: { nodes: 5 }
workload: { actors: 100, rate: 30, lifetime: 2s, fan_out: 10, traced_share: 0.5 }
faults:
  - { at: 5s, for: 20s, type: partition, groups: [["0-1"], ["2-3"], ["4"]] }
  # A node that is cut off alone drops the messages that wait for a route.
  - { at: 28s, for: 8s, type: partition, groups: [["0-3"], ["4"]] }
