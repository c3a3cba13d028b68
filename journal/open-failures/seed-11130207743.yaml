# S7: name=session-0 did not answer node=0 (unavailable); all 249 calls since time_ns=8343519700 had failed although a quorum had been well connected, with no new fault since time_ns=7787077347
version: 1
name: small
seed: 1
duration: 40s
cluster: {nodes: 3, machines: 3}
network: {latency: 5949us, jitter: 2317us}
config: {ownership.policy: exclusive}
workload: {actors: 9, rate: 17.5, lookup_rate: 8.5, zipf: 0.8, payload: 3136B, fan_out: 2, local_share: 0.3, relay: {pairs: 10, rate: 88.5, stop_share: 0.05, idle_timeout: 638ms}}
expect: [outage, overload]
faults:
  - {at: 4851ms, type: partition, groups: [[2], [1]]}
  - {at: 7335ms, type: loss, from: [2], rate: 0.45, burst: 15}
