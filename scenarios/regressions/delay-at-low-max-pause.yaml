# S2: node=4 generation=1 was evicted by view number=3 although it had been healthy for 10 s
version: 1
name: delay-at-low-max-pause
seed: 1
duration: 60s
cluster: {nodes: 5}
config: {cluster.max_pause: 400ms}
workload: {actors: 20, rate: 3}
faults:
  - {at: 12s, for: 12s, type: delay, from: [4], latency: 450ms}
