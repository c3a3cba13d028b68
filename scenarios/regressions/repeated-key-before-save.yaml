# A successor answered a repeated key from its copy, although the store lacked the payment.
version: 1
name: transfers
seed: 41000013822
duration: 52s
cluster: {nodes: 4, machines: 2, zones: 2}
network: {latency: 3071us, jitter: 17us}
workload: {transfers: {wallets: 12, rate: 2, failure_share: 0.001, replicated: true}}
expect: [outage, overload]
faults:
  - {at: 7800ms, type: pause, nodes: {random: 1}, length: 1s}
  - {at: 10800ms, type: crash, nodes: [0], restart_after: 1s}
  - {at: 18s, for: 4s, every: 2787ms, type: crash, nodes: {random: 1}, restart_after: 1s}
  - {at: 19s, type: crash, nodes: ["1-2"]}
  - {at: 7s, for: 6s, type: store_stall}
  - {at: 12s, for: 9s, type: store_stall}
  - {at: 51s, type: recover, nodes: all, token_floor: 824633720832}
