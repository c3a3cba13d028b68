# Nodes without states exit at their timeout, and count as survivors through their final views.
version: 1
name: empty-nodes-stop-before-demotion
seed: 2
duration: 40s
cluster: {nodes: 5, machines: 5}
workload: {inputs: {clients: 18, rate: 10, failure_share: 0.001, replicated: true}}
network: {latency: 5ms}
expect: [outage, overload]
faults:
  - {at: 1s, type: leave, nodes: all, restart_after: 1s, force: true, timeout: 100ms}
