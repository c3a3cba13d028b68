# A node that was sealed for a recovery stopped probing, so it marked a crash only when the recovery
# completed, 20 s later.
version: 1
name: sealed-node-detects-crash
seed: 20201
duration: 78s
cluster: {nodes: 4, machines: 2}
network: {latency: 9386us, jitter: 108us, loss: 0.03}
workload: {actors: 131, lifetime: 74s, rate: 9.25, lookup_rate: 9.25}
faults:
  - {at: 19836ms, type: clock, nodes: ["0-1"], wall_step: -323s}
  - {at: 21547ms, for: 19999ms, every: 1263ms, type: crash, nodes: [0, "2-3"], restart_after: 698ms, disk: empty}
  - {at: 23202ms, type: crash, nodes: [0, "2-3"], restart_after: 1601ms}
