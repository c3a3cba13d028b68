# S1: node=1 accepted the reply to request_id=1-0-169 by activation=1:161832024110 of name=session-1, whose successor had started at time_ns=9727107337
version: 1
name: small
seed: 21020108
duration: 75s
cluster: {nodes: 3, machines: 3}
config: {link.router_threshold: 0}
workload: {actors: 5, rate: 29.25, lookup_rate: 14.5, zipf: 0.8, local_share: 1, durable_share: 1, relay: {pairs: 22, rate: 41.5, stop_share: 0.05, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 5450ms, for: 34525ms, type: slow, nodes: [1], factor: 26488}
  - {at: 7501ms, type: pause, nodes: [0], length: 247ms}
  - {at: 19495ms, type: delay, from: [1], to: [2], latency: 13ms, jitter: 13ms}
  - {at: 1875ms, for: 21949ms, type: store_stall}
  - {at: 10858ms, for: 7358ms, type: store_stall}
