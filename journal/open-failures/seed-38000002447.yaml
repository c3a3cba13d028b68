# S3: request_id=23-0-34 ended 2.816 s after its start; expected at most 2 s
version: 1
name: small
seed: 38000002447
duration: 98500ms
cluster: {nodes: 42, machines: 21}
network: {latency: 309us, jitter: 7065us, mtu: 1280}
workload: {actors: 177, lifetime: 36s, rate: 1, lookup_rate: 1, zipf: 1.2, durable_share: 1, match: {size: 6, tick_rate: 2, placement: place_near}, relay: {pairs: 2, rate: 3, idle_timeout: 5ms}}
expect: [outage, overload]
faults:
  - {at: 2371ms, for: 9709ms, type: partition, groups: [[26], ["0-25", "27-41"]]}
  - {at: 2910ms, for: 12s, every: 4500ms, type: pause, nodes: {random: 1}, length: 3s}
  - {at: 9612ms, for: 23627ms, type: partition, groups: [[26], ["0-25", "27-41"]]}
  - {at: 10493ms, type: crash, nodes: ["8-9"], restart_after: 732ms}
  - {at: 18065ms, type: partition, groups: [[6], ["0-5", "7-41"]]}
  - {at: 18600ms, for: 992ms, type: bandwidth, rate: 48964kbit}
  - {at: 26039ms, for: 9394ms, type: slow_handler, length: 948ms, busy_share: 0.5}
  - {at: 29257ms, for: 14803ms, type: delay, latency: 0s, jitter: 950ms}
  - {at: 29257ms, for: 14803ms, every: 1426ms, type: leave, nodes: {random: 1}, restart_after: 1747ms}
  - {at: 29616ms, for: 4773ms, type: partition, groups: [[23], ["0-22", "24-41"]]}
