# S9: in the next 23 s, 119 of the 367 traced requests that were admitted for slow hosts failed
version: 1
name: slow-handler-large-requests
seed: 92000000300
duration: 25s
cluster: {nodes: 4, machines: 4}
workload: {actors: 40, rate: 100, payload: 2755B}
faults:
  - {at: 1s, type: slow_handler, length: 731ms, busy_share: 0.9}
