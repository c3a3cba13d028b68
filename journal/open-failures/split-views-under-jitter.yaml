# S7: name=session-0 did not answer node=8 (overloaded); all 226 calls since time_ns=24321501739 had failed although a quorum had been well connected, with no new fault since time_ns=24270184134
version: 1
name: small
seed: 68000001008
duration: 88s
cluster: {nodes: 9, machines: 9}
network: {latency: 66us, jitter: 5685us, loss: 0.01, mtu: 1280}
config: {ownership.policy: available}
workload: {actors: 20, lifetime: 270s, rate: 13, lookup_rate: 4.25, zipf: 0.8, local_share: 1, relay: {pairs: 40, rate: 12.25, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 1295ms, for: 7383ms, type: loss, from: [2, "5-6", 8], to: [2], rate: 1}
  - {at: 7175ms, for: 13409ms, type: partition, groups: [["0-1", 4, 6], [2, 5, 7], [3, 8]]}
  - {at: 8450ms, type: leave, nodes: [0, 2, "4-5"], restart_after: 1998ms}
  - {at: 18081ms, type: clock, nodes: [5], wall_step: -2387s}
  - {at: 18965ms, type: leave, nodes: [1], restart_after: 8ms}
  - {at: 20685ms, type: leave, nodes: [2, "5-6", 8], restart_after: 1464ms}
  - {at: 21036ms, for: 25985ms, type: partition, groups: [[0, 5, 7], ["1-4", 6, 8]]}
  - {at: 23120ms, for: 29807ms, type: delay, latency: 12ms, jitter: 380ms}
  - {at: 23860ms, type: crash, nodes: [0], restart_after: 17264ms}
