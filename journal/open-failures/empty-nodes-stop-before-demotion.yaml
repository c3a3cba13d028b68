# S11: name=workload-input-5 has lost its state, although at most one process, machine or zone at a time has failed since its start at time_ns=-4611686018427387904
version: 1
name: empty-nodes-stop-before-demotion
seed: 2
duration: 8s
cluster: {nodes: 5, machines: 5}
workload: {inputs: {clients: 18, rate: 10, failure_share: 0.001, replicated: true}}
network: {latency: 5ms}
expect: [outage, overload]
faults:
  - {at: 1s, type: leave, nodes: all, restart_after: 1s, force: true, timeout: 100ms}
