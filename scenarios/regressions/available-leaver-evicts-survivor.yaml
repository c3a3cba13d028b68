# S2: node=2 generation=2 was evicted by view number=7 although it had been healthy for 30 s
version: 1
name: small
seed: 96542
duration: 37s
cluster: {nodes: 5, machines: 5}
config: {ownership.policy: available}
faults:
  - {at: 28600ms, type: leave, nodes: [0]}
  - {at: 28900ms, type: crash, nodes: [1, "3-4"]}
