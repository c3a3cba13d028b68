# The fleet's full rate: 48 million match messages a second, held for two minutes.
# For M machines, set cluster.machines=M, cluster.nodes=30*M and workload.actors=75000*M.
# workload.match.placement may also be explicit or none.
name: fleet-matches
duration: 7m
cluster: {nodes: 1200, machines: 40}
workload:
  actors: 3000000
  lifetime: 30m
  rate: 500
  ramp: 5m
  payload: 100B
  match: {size: 8, tick_rate: 9, placement: automatic}
