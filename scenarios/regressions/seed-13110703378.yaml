# S6: 20 requests that began in this second ended as unknown during a planned move
version: 1
name: small
seed: 13110703378
duration: 65s
cluster: {nodes: 19, machines: 19}
network: {latency: 7260us, jitter: 147us, mtu: 1280}
config: {link.router_threshold: 0}
workload: {actors: 49, lifetime: 234s, rate: 2.25, lookup_rate: 2.25, zipf: 1.2, payload: 19394B, local_share: 0.3}
expect: [outage, overload]
faults:
  - {at: 288ms, for: 7722ms, type: delay, latency: 0s, jitter: 75ms}
  - {at: 288ms, for: 7722ms, every: 1996ms, type: leave, nodes: {random: 1}, restart_after: 687ms}
  - {at: 6617ms, type: pause, nodes: [17], length: 9391ms}
  - {at: 29615ms, for: 91ms, type: clock, nodes: [15], drift_ppm: -635}
