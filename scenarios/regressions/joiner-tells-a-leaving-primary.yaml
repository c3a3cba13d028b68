# S10: the one-way message_id=0-1-136 to name=session-297 was neither handled nor dropped, and no node on its path had failed by time_ns=75403007875
version: 1
name: small
seed: 21060444
duration: 80s
cluster: {nodes: 3, machines: 3}
network: {latency: 179us, jitter: 753us, loss: 0.01}
config: {link.router_threshold: 0}
workload: {actors: 165, lifetime: 11s, rate: 23, lookup_rate: 7.5, zipf: 1.2, local_share: 1, durable_share: 1, match: {size: 5, tick_rate: 2, placement: place_near}, relay: {pairs: 8, rate: 57.5, idle_timeout: 1609ms}}
expect: [outage, overload]
faults:
  - {at: 1526ms, type: leave, nodes: [1], restart_after: 1333ms}
  - {at: 9350ms, for: 14345ms, type: delay, latency: 0s, jitter: 112ms}
  - {at: 9350ms, for: 14345ms, every: 746ms, type: leave, nodes: {random: 1}, restart_after: 458ms}
  - {at: 16457ms, type: leave, nodes: [1], restart_after: 5684ms}
  - {at: 22141ms, for: 22170ms, type: slow, nodes: [1], factor: 199}
  - {at: 18890ms, for: 1327ms, type: store_stall}
