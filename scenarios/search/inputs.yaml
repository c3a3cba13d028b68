# For `search --nodes 3..20`: clients that send numbered inputs to plain and durable actors, and change their gateway.
name: inputs
duration: 20s
cluster: {nodes: 5}
workload:
  actors: 20
  rate: 2
  inputs: {clients: 12, rate: 10, failure_share: 0.001}
