# The 48 million match messages a second of fleet-matches, with one process for each machine, through the loss and
# return of single machines: first a silent one, then a killed process.
name: fleet-matches-cores
duration: 260s
cluster: {nodes: 320, machines: 40, node_cores: 8}
workload:
  actors: 3000000
  lifetime: 30m
  rate: 1875
  ramp: 1m
  payload: 100B
  match: {size: 8, tick_rate: 9, placement: explicit}
faults:
  - {at: 100s, type: crash, nodes: {machines: [4]}, restart_after: 25s}
  - {at: 190s, type: crash, nodes: {machines: [12]}, witnessed: true, restart_after: 10s}
