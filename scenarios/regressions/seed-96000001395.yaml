# S1: activation=2:917792176242 of name=relay-6 started while activation=1:446600136378 had been running since time_ns=32605353699
version: 1
name: small
seed: 96000001395
duration: 95s
cluster: {nodes: 8, machines: 4}
config: {registry.transfer_rate: 1253KiB}
workload: {actors: 365, rate: 6.75, lookup_rate: 6.75, zipf: 0.8, local_share: 1, relay: {pairs: 5, rate: 6, idle_timeout: 1458ms, parallel: true}, alarm: {names: 1, rate: 8.75, failure_share: 0.2, idle_timeout: 64ms, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 4552ms, for: 19819ms, every: 1945ms, type: pause, nodes: [1, 3, "6-7"], length: 1796ms}
  - {at: 12855ms, type: crash, nodes: [1, 3, "6-7"], restart_after: 1014ms, disk: empty}
  - {at: 13869ms, for: 28604ms, type: slow, nodes: [1, 3, "6-7"], factor: 59}
  - {at: 16752ms, for: 7243ms, type: loss, rate: 0.57}
  - {at: 16752ms, for: 7243ms, every: 566ms, type: leave, nodes: {random: 1}, restart_after: 123ms}
  - {at: 26679ms, for: 12169ms, every: 310ms, type: pause, nodes: {random: 1}, length: 64ms}
  - {at: 28107ms, for: 3976ms, type: loss, from: [1, 3, "6-7"], rate: 1}
  - {at: 29893ms, for: 29687ms, type: slow_handler, length: 700ms, busy_share: 0.1}
  - {at: 19097ms, for: 26632ms, type: store_stall}
  - {at: 27181ms, for: 9386ms, type: store_stall}
