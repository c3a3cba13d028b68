# P5: 30.0 s after the last fault at time_ns=65554184134, node=0 has no view
version: 1
name: small
seed: 38000001099
duration: 100s
cluster: {nodes: 13, machines: 13, zones: 3}
network: {latency: 5262us, jitter: 28us, loss: 0.01}
workload: {actors: 13, match: {size: 4, tick_rate: 18, placement: automatic}}
expect: [outage, overload]
faults:
  - {at: 1s, for: 9500ms, every: 332ms, type: crash, nodes: {random: 1}, restart_after: 300ms, disk: empty}
  - {at: 2s, for: 1s, type: bandwidth, rate: 686kbit}
  - {at: 60s, type: recover, nodes: all, token_floor: 687194767360}
