# P5: 30.0 s after the last fault at time_ns=24101184134, the view of node=4 has member=0 live with generation=1; expected dead or absent
version: 1
name: cores
seed: 41000004992
duration: 54s
cluster: {nodes: 6, machines: 4, node_cores: 4}
config: {ownership.policy: available}
expect: [outage, overload]
faults:
  - {at: 1700ms, for: 22s, type: delay, to: [0, "4-5"], latency: 3s, jitter: 0s}
  - {at: 2s, type: leave, nodes: ["1-2", "4-5"], force: true}
