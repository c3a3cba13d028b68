# For `search --nodes 3..20`: as inputs.yaml, with replicated actors too.
name: replicated-inputs
duration: 20s
cluster: {nodes: 5}
workload:
  actors: 20
  rate: 2
  inputs: {clients: 18, rate: 10, failure_share: 0.001, replicated: true}
