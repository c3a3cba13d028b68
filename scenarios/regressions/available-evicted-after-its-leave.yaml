# S10: the checker missed that a node, after leaving one side, was evicted by the side that still sent to it.
version: 1
name: available-evicted-after-its-leave
seed: 841502834
duration: 66s
cluster: {nodes: 5, machines: 5}
config: {link.router_threshold: 0, ownership.policy: available}
workload: {actors: 11, lifetime: 16s, rate: 13.75, lookup_rate: 6.75, zipf: 0.8, fan_out: 2, local_share: 0.3, durable_share: 1, match: {size: 6, tick_rate: 8, placement: automatic}}
expect: [outage, overload]
faults:
  - {at: 16097ms, for: 13239ms, every: 388ms, type: leave, nodes: {random: 1}, restart_after: 1018ms}
  - {at: 16979261us, type: pause, nodes: [1, 3], length: 10903ms}
