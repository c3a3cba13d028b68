# S7: name=session-9 did not answer node=20 (unavailable); all 24 calls since time_ns=42779359000 had failed although a quorum had been well connected, with no new fault since time_ns=53774012604
version: 1
name: small
seed: 37900000620
duration: 92s
cluster: {nodes: 28, machines: 4, zones: 3}
network: {latency: 1875us, jitter: 5192us, loss: 0.01}
workload: {actors: 40, rate: 2, lookup_rate: 0.5, local_share: 1, durable_share: 0.2, relay: {pairs: 2, rate: 1, idle_timeout: 220ms}}
expect: [outage, overload]
faults:
  - {at: 4813ms, for: 26436ms, type: delay, to: [4, 15], latency: 3659ms, jitter: 28ms}
  - {at: 28332ms, for: 24847ms, every: 931ms, type: crash, nodes: {random: 1}, restart_after: 3090ms, disk: empty}
  - {at: 3436ms, for: 43785ms, type: read_only_disk, nodes: [11]}
  - {at: 16710ms, for: 20827ms, type: blocked_port, from: [19], port: data}
