# S7: a replicated reply crosses its host's delay up to three times, so the actors must leave a member that stays.
name: replicated-delayed-host
duration: 30s
cluster: {nodes: 5}
workload: {actors: 15, rate: 4, match: {size: 2, tick_rate: 1, placement: none, replicated: true}}
faults:
  - {at: 2s, type: delay, from: [4], latency: 1009ms, jitter: 33ms}
