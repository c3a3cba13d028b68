# S6: a deploy on busy machines ends requests as unknown. The checkers excuse them as overload.
seed: 67000000000
duration: 16s
cluster: {nodes: 28, machines: 2, cores: 1}
workload: {actors: 1680, rate: 100, match: {size: 8, tick_rate: 9, placement: automatic}, relay: {pairs: 6, rate: 5}}
faults:
  - {at: 0s, type: slow, nodes: all, factor: 20}
  - {at: 3s, type: leave, nodes: [20], restart_after: 3s}
  # The starting JVM takes two thirds of its machine's CPU.
  - {at: 6s, for: 5s, type: slow, nodes: {machines: [1]}, factor: 3}
  - {at: 8s, type: leave, nodes: [21], restart_after: 20s}
