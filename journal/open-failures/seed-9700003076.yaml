# S12: node=1 name=workload-input-1: client=3: input=80 of a durable actor is unknown without a cause
version: 1
name: replicated-inputs
seed: 9700003076
duration: 89s
cluster: {nodes: 12, machines: 2, non_hosts: [4]}
config: {cluster.max_pause: 1500ms}
workload: {actors: 20, rate: 2, inputs: {clients: 18, rate: 10, failure_share: 0.001, replicated: true}}
expect: [outage, overload]
faults:
  - {at: 4346ms, for: 20ms, type: delay, from: ["0-2", "7-8"], latency: 2ms, jitter: 1792ms}
  - {at: 5043ms, for: 1037ms, type: delay, to: ["1-3", 8, "10-11"], latency: 7296ms, jitter: 10ms}
  - {at: 8014ms, for: 6s, every: 2250ms, type: pause, nodes: {random: 1}, length: 1500ms}
  - {at: 8403ms, for: 44786ms, type: partition, groups: [[6], ["1-4"]]}
  - {at: 8403ms, for: 44786ms, type: partition, groups: [[0], ["1-5", 7, 10]]}
  - {at: 8403ms, for: 44786ms, type: partition, groups: [[9], ["1-7", 10]]}
  - {at: 8403ms, for: 44786ms, type: partition, groups: [[8, 11], ["0-7", 10]]}
  - {at: 12726ms, type: max_pause, nodes: {random: 1}, value: 300ms}
  - {at: 13679ms, for: 1200ms, every: 450ms, type: pause, nodes: {random: 1}, length: 300ms}
  - {at: 8488ms, for: 7514ms, type: store_failure, nodes: all, mode: calls}
  - {at: 7087ms, for: 6250ms, type: store_failure, nodes: all, mode: calls}
  - {at: 7260ms, type: leave, nodes: all, restart_after: 3882ms, force: true, timeout: 3668ms}
