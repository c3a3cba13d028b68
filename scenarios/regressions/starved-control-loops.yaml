# A member whose control loop falls behind must report that before its passes take seconds.
version: 1
name: starved-control-loops
seed: 8701703054
duration: 94s
cluster: {nodes: 17, machines: 17}
network: {latency: 807us, jitter: 6118us}
config: {link.router_threshold: 0, ownership.policy: available}
workload: {actors: 22, lifetime: 82s, rate: 3.5, lookup_rate: 1, zipf: 0.8, local_share: 0.3, relay: {pairs: 17, rate: 3.5, stop_share: 0.5, idle_timeout: 12ms}}
expect: [outage, overload]
faults:
  - {at: 24957ms, for: 33550ms, type: slow, nodes: ["1-2", "10-13", "15-16"], factor: 2846}
  - {at: 12054ms, for: 5989ms, type: store_stall}
  - {at: 16976ms, for: 9820ms, type: store_stall}
  - {at: 25948ms, for: 9235ms, type: store_stall}
