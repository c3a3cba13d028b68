# An evicted holder kept its copy of an activation that still ran, so its later drain never ended.
version: 1
name: drain-of-returned-holder
seed: 9120001000
duration: 40s
cluster: {nodes: 2, machines: 2}
workload: {actors: 1, transfers: {wallets: 12, rate: 2, failure_share: 0.001, replicated: true}}
expect: [outage, overload]
faults:
  - {at: 1s, type: pause, nodes: [1], length: 3s}
  - {at: 10s, type: leave, nodes: [1]}
