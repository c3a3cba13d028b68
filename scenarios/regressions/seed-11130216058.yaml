# S7: name=session-2 did not answer node=6 (unknown); all 16 calls since time_ns=8097593787 had failed although a quorum had been well connected, with no new fault since time_ns=8024880385
version: 1
name: small
seed: 11130216058
duration: 75s
cluster: {nodes: 8, machines: 8}
network: {latency: 714us, jitter: 7983us, mtu: 1280}
config: {ownership.policy: exclusive, registry.transfer_rate: 2602KiB}
workload: {actors: 416, lifetime: 77s, rate: 4, lookup_rate: 2, zipf: 1.2, payload: 11507B, durable_share: 1}
expect: [outage, overload]
faults:
  - {at: 4244ms, type: delay, from: ["2-3", 7], to: [0, "4-6"], latency: 2717ms, jitter: 109ms}
  - {at: 3507ms, type: loss, from: [1], rate: 1}
  - {at: 28932ms, for: 10915ms, type: store_stall}
