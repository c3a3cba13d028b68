# For `search --nodes 3..20`: subscribers of topics in memory and in the store, which stall and change their gateway.
name: events
duration: 20s
cluster: {nodes: 5}
workload:
  actors: 20
  rate: 2
  inputs: {clients: 1, rate: 5, subscribers: 16}
