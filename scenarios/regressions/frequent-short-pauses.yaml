# S2: node=3 generation=1 was evicted by view number=2 although it had been healthy for 10 s
version: 1
name: frequent-pauses
seed: 92000000300
duration: 25s
cluster: {nodes: 5, machines: 5}
workload: {actors: 50, rate: 200}
faults:
  - {at: 1s, for: 22s, every: 1593ms, type: pause, nodes: [3], length: 1500ms}
