# S2: 30 nodes share each core, and healthy ones are evicted although nothing fails.
seed: 67000000000
duration: 25s
cluster: {nodes: 60, machines: 2, cores: 1}
workload: {actors: 3600, rate: 100, match: {size: 8, tick_rate: 9, placement: automatic}, relay: {pairs: 6, rate: 5}}
faults:
  - {at: 0s, type: slow, nodes: all, factor: 20}
