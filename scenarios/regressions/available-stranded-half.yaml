# P5: 30 s after the last fault at time_ns=6822184134, name=session-0 still had activation=22:618475290628 and activation=29:481036337177
version: 1
name: small
seed: 47159
duration: 37s
cluster: {nodes: 42, machines: 12}
config: {ownership.policy: available}
workload: {actors: 1, rate: 1}
faults:
  - {at: 1s, for: 5s, type: loss, from: ["0-1", 3, 6, 9, 11, "13-14", "16-17", "20-21", "23-26", 29, "31-35", "37-41"], rate: 1}
