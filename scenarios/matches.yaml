# Twelve nodes with the fleet's load each: 2,500 actors, 40,000 match messages and 500 random requests a second.
name: matches
duration: 90s
cluster: {nodes: 12, machines: 4}
workload:
  actors: 30000
  lifetime: 30m
  rate: 500
  ramp: 45s
  match: {size: 8, tick_rate: 9, placement: automatic}
