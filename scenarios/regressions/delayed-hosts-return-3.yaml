# Hosts that cannot serve must stay out of the view.
version: 1
name: delayed-hosts-return-3
seed: 417032105
duration: 55s
cluster: {nodes: 14, machines: 14}
network: {latency: 85us, jitter: 84us}
config: {link.router_threshold: 0}
workload: {actors: 19, lifetime: 33s, rate: 6.75, lookup_rate: 1.5, zipf: 0.8, fan_out: 1, match: {size: 8, tick_rate: 6, placement: automatic}}
expect: [outage, overload]
faults:
  - {at: 3880ms, for: 10669ms, every: 1407ms, type: pause, nodes: ["1-2", "7-8", "11-13"], length: 4605ms}
  - {at: 4459ms, for: 725ms, type: partition, groups: [[3, 5, "8-12"], [1, 4, "6-7", 13]]}
  - {at: 4873ms, for: 4ms, type: partition, groups: [[2], [0, 8, 11, 13]]}
  - {at: 7512372us, type: delay, from: [6, 10], latency: 56ms, jitter: 1978ms}
