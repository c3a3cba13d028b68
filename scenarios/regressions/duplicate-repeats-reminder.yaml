# S5: node=7 name=workload-alarm-63: reminder=r166 fired 31258 ms after its due time
version: 1
name: small
seed: 74000003825
duration: 96s
cluster: {nodes: 37, machines: 2}
network: {latency: 3060us, jitter: 16us, loss: 0.03}
config: {ownership.policy: available}
workload: {actors: 64, rate: 3.5, lookup_rate: 3.5, local_share: 1, relay: {pairs: 2, rate: 3}, alarm: {names: 10, rate: 0.75, failure_share: 0.2, idle_timeout: 2328ms, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 6700ms, for: 8306ms, type: duplicate, from: ["0-18"], rate: 0.08}
  - {at: 10645ms, for: 16960ms, every: 2804ms, type: leave, nodes: {random: 1}, restart_after: 1064ms}
  - {at: 13190ms, for: 1686ms, type: loss, from: [3], to: [7], rate: 1}
  - {at: 25520ms, type: pause, nodes: ["0-18"], length: 34481ms}
