# Two restarted nodes that reached each other founded a side each, and the merge evicted one.
version: 1
name: two-sides-after-a-restart
seed: 730993
duration: 45s
cluster: {nodes: 3, machines: 3}
network: {latency: 4340us, jitter: 1431us, loss: 0.01}
config: {ownership.policy: available}
expect: [outage, overload]
faults:
  - {at: 1s, type: crash, nodes: {random: 1}, restart_after: 100ms}
  - {at: 5s, type: crash, nodes: [1]}
  - {at: 10s, type: crash, nodes: [0, 2], restart_after: 1s, disk: stale}
