# S7: name=session-195 did not answer node=1 (unknown); all 12 calls since time_ns=19497136877 had failed although a quorum had been well connected, with no new fault since time_ns=5769571891
version: 1
name: small
seed: 15
duration: 73s
cluster: {nodes: 6, machines: 3}
config: {ownership.policy: exclusive}
workload: {actors: 122, lifetime: 269s, rate: 17.5, lookup_rate: 5.75, local_share: 0.3, relay: {pairs: 29, rate: 5, stop_share: 0.5, idle_timeout: 860ms, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 4553ms, type: delay, from: [2], to: [0], latency: 2177ms, jitter: 65ms}
  - {at: 5382ms, type: delay, from: [0, 5], to: [4], latency: 8241ms, jitter: 2ms}
  - {at: 21464ms, for: 15586ms, type: store_stall}
