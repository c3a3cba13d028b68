# S6: 18 nodes share each core, and moves take over 10 s.
seed: 67000000000
duration: 16s
cluster: {nodes: 36, machines: 2, cores: 1}
workload: {actors: 2160, rate: 100, match: {size: 8, tick_rate: 9, placement: automatic}, relay: {pairs: 6, rate: 5}}
faults:
  - {at: 0s, type: slow, nodes: all, factor: 20}
