# A forwarded request that missed its moving actor was refused in a healthy cluster.
version: 1
name: forward-misses-moving-actor
seed: 740987
duration: 67s
cluster: {nodes: 17, machines: 17}
network: {latency: 5538us, jitter: 1264us}
config: {link.router_threshold: 0}
workload: {actors: 33, lifetime: 9s, rate: 8, lookup_rate: 2, zipf: 0.8, local_share: 0.3, match: {size: 2, tick_rate: 10, placement: place_near}}
expect: [outage, overload]
faults:
  - {at: 18664ms, type: pause, nodes: [1, "3-5", 7, "10-11", 16], length: 875ms}
  - {at: 19628ms, type: pause, nodes: [14], length: 3954ms}
  - {at: 19936ms, for: 4549ms, type: duplicate, rate: 0.62}
  - {at: 23367ms, type: crash, nodes: [14], restart_after: 8623ms, disk: empty}
  - {at: 23967ms, type: pause, nodes: [1, "3-5", 7, "10-11", 16], length: 4449ms}
  - {at: 30107987us, type: crash, nodes: [0], disk: empty}
