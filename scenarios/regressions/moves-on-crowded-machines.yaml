# S6: a move off a machine without spare CPU ends a request as unknown.
seed: 67000000016
duration: 25s
cluster: {nodes: 60, machines: 2, cores: 1}
workload: {actors: 3600, rate: 100, match: {size: 8, tick_rate: 9, placement: automatic}, relay: {pairs: 6, rate: 5}}
faults:
  - {at: 0s, type: slow, nodes: all, factor: 20}
