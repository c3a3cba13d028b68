# S7: name=session-7 did not answer node=3 (unavailable); all 9 calls since time_ns=24648232153 had failed although a quorum had been well connected, with no new fault since time_ns=43080184135
version: 1
name: small
seed: 96000001970
duration: 84s
cluster: {nodes: 15, machines: 15}
config: {link.router_threshold: 0}
workload: {actors: 629, rate: 1.25, lookup_rate: 1.25, zipf: 1.2, local_share: 0.3, durable_share: 0.2, relay: {pairs: 24, rate: 17, stop_share: 0.5}}
expect: [outage, overload]
faults:
  - {at: 5434ms, for: 7593ms, type: duplicate, from: [5, 7], rate: 0.05}
  - {at: 6239ms, for: 9026ms, type: corrupt, from: [2, 4, 8, 14], rate: 0.35}
  - {at: 6423ms, for: 3206ms, type: loss, from: [8], to: [13], rate: 1}
  - {at: 7770ms, for: 19639ms, type: duplicate, rate: 0.04}
  - {at: 16838ms, for: 5778ms, type: loss, rate: 0.32}
  - {at: 16838ms, for: 5778ms, every: 1498ms, type: leave, nodes: {random: 1}, restart_after: 182ms}
  - {at: 17098ms, for: 24855ms, every: 2935ms, type: pause, nodes: {random: 1}, length: 4311ms}
  - {at: 17399ms, for: 855ms, type: partition, groups: [[2, 4, 8, 14], ["0-1", 3, "5-6", 9, 12], [7, "10-11", 13]]}
  - {at: 27576ms, type: pause, nodes: [13], length: 3838ms}
  - {at: 26169ms, for: 21918ms, type: slow_handler, length: 481ms, busy_share: 0.2}
