# S10: the one-way message_id=1-0-821 to name=relay-2 was neither handled nor dropped, and no node on its path had failed by time_ns=81422077347
version: 1
name: small
seed: 51319604610
duration: 87s
cluster: {nodes: 3, machines: 3}
network: {latency: 345us, jitter: 231us, loss: 0.01, mtu: 1280}
workload: {actors: 5, lifetime: 122s, rate: 85, lookup_rate: 8.25, zipf: 0.8, payload: 1303B, durable_share: 0.2, relay: {pairs: 21, rate: 11, stop_share: 0.5, idle_timeout: 28ms, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 26614ms, for: 24186ms, every: 3130ms, type: leave, nodes: {random: 1}, restart_after: 296ms}
  - {at: 16688ms, for: 1395ms, type: store_stall}
  - {at: 25632ms, for: 24591ms, type: store_stall}
  - {at: 33088799us, type: delay, latency: 2ms, jitter: 348ms}
