# S10: a delegated start returns its one-way message, and the actor passivated before each retry.
name: delegated-start-stops-before-its-message
seed: 38500002016
duration: 60s
cluster: {nodes: 4, machines: 3, node_cores: 3, serial_kinds: true}
workload: {relay: {pairs: 5, rate: 9.5, stop_share: 0.05, idle_timeout: 85ms}}
expect: [outage, overload]
faults:
  - {at: 2100ms, type: leave, nodes: {random: 1}, restart_after: 1s, force: true}
  - {at: 11s, for: 11s, type: slow_handler, length: 317ms, busy_share: 0.7}
  - {at: 25s, for: 2s, type: delay, to: ["1-2"], latency: 7ms, jitter: 48ms}
