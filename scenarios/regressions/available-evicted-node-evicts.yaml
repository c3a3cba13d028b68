# Checker: a view that only an evicted node installs evicts nobody.
version: 1
name: available-evicted-node-evicts
seed: 32871
duration: 57s
cluster: {nodes: 3, machines: 3}
config: {ownership.policy: available}
faults:
  - {at: 1s, type: leave, nodes: [2], restart_after: 1s}
  - {at: 20400ms, type: pause, nodes: [0], length: 25800ms}
  - {at: 46300ms, type: pause, nodes: [1], length: 6s}
