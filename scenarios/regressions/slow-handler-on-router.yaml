# S9: in the next 4 s, 59 of the 226 traced requests between nodes that were neither slow nor returning failed
version: 1
name: small
seed: 75000006465
duration: 83s
cluster: {nodes: 23, machines: 7}
network: {latency: 124us, jitter: 8215us, mtu: 1280}
config: {link.router_threshold: 0, ownership.policy: available}
workload: {actors: 31, rate: 2.5, lookup_rate: 0.75, zipf: 1.2, fan_out: 2, local_share: 0.3, durable_share: 0.2, relay: {pairs: 3, rate: 6.75, stop_share: 0.002, parallel: true}, alarm: {names: 1, rate: 2.25, failure_share: 0.2, idle_timeout: 233ms}}
expect: [outage, overload]
faults:
  - {at: 101ms, for: 3526ms, type: loss, rate: 0.02}
  - {at: 944ms, for: 1877ms, type: loss, from: [1, "10-12", 14, 19], rate: 0.61}
  - {at: 3035ms, for: 8452ms, type: slow, nodes: ["14-16"], factor: 48}
  - {at: 4444ms, for: 794ms, type: slow, nodes: ["14-16"], factor: 660}
  - {at: 26577ms, for: 1365ms, type: partition, groups: [[1, "3-6", 13, 18, 20], [0, 2, "7-12", "14-17", 19, "21-22"]]}
  - {at: 19529ms, for: 28225ms, type: slow_handler, length: 79ms, busy_share: 0.8}
