# S7: name=session-7 did not answer node=3 (unknown); all 15 calls since time_ns=59994298649 had failed although a quorum had been well connected, with no new fault since time_ns=57323368268
version: 1
name: small
seed: 51319900303
duration: 92s
cluster: {nodes: 7, machines: 2}
network: {latency: 9680us, jitter: 479us, loss: 0.01, mtu: 1280}
config: {link.router_threshold: 0}
workload: {actors: 675, rate: 11, lookup_rate: 3.5, zipf: 1.2, fan_out: 1, durable_share: 1, relay: {pairs: 10, rate: 28.25, stop_share: 0.002, idle_timeout: 267ms, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 29171ms, type: delay, to: ["4-6"], latency: 40ms, jitter: 1404ms}
  - {at: 29253ms, for: 27420ms, type: delay, to: ["1-2"], latency: 1402ms, jitter: 420ms}
  - {at: 3727ms, for: 16619ms, type: store_stall}
  - {at: 4517ms, for: 1483ms, type: store_stall}
