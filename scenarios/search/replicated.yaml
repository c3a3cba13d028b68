# For `search --nodes 3..30`: replicated matches. Half of the seeds stay within what S11 covers, and
# faults are aimed at pair changes, moves and takeovers.
name: replicated
duration: 20s
cluster: {nodes: 5}
workload:
  actors: 48
  lifetime: 40s
  rate: 3
  lookup_rate: 0.5
  match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}
