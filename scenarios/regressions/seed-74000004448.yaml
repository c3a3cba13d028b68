# S6: name=session-59 did not answer node=7 (unknown); 1 requests on this path that began in one second ended as unknown during a planned move
version: 1
name: small
seed: 74000004448
duration: 71s
cluster: {nodes: 11, machines: 2}
config: {link.router_threshold: 0}
workload: {actors: 22, lifetime: 16s, rate: 7.25, lookup_rate: 2.25, zipf: 0.8, durable_share: 1, match: {size: 2, tick_rate: 20, placement: automatic}}
expect: [outage, overload]
faults:
  - {at: 12301ms, for: 13597ms, type: delay, latency: 0s, jitter: 162ms}
  - {at: 12301ms, for: 13597ms, every: 1109ms, type: leave, nodes: {random: 1}, restart_after: 529ms}
  - {at: 24950ms, for: 4902ms, type: partition, groups: [[0], ["1-10"]]}
  - {at: 26449ms, for: 3033ms, type: corrupt, rate: 0.05}
  - {at: 27157ms, for: 8637ms, type: corrupt, rate: 0.02}
  - {at: 27210ms, for: 6ms, type: corrupt, from: [10], rate: 0.17}
  - {at: 21906ms, for: 3398ms, type: store_stall}
  - {at: 27738ms, for: 7191ms, type: store_stall}
