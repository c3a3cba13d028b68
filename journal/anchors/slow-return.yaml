# A returned machine asks for shards, and becomes very slow before the leader has granted them.
duration: 60s
cluster: {nodes: 600, machines: 20, cores: 8}
workload: {actors: 60000, rate: 20, zipf: 0.7, traced_share: 0.1}
faults:
  - {at: 2s, type: crash, nodes: {machines: [1]}, restart_after: 8s, disk: empty}
  - {at: 13s, for: 35s, type: slow, nodes: {machines: [1]}, factor: 300}
