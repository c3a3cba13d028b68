# A cached route led to a former primary that had crashed, which S10 did not count as on the path.
version: 1
name: route-to-crashed-former-primary
seed: 21113482
duration: 92s
cluster: {nodes: 5, machines: 2}
network: {latency: 80us, jitter: 1141us, loss: 0.03}
config: {link.router_threshold: 0}
workload: {actors: 275, lifetime: 9s, rate: 6.5, lookup_rate: 2, match: {size: 7, tick_rate: 2, placement: place_near}, relay: {pairs: 2, rate: 23.75, stop_share: 0.002, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 15181ms, type: leave, nodes: [4], restart_after: 30ms}
  - {at: 16250ms, for: 4557ms, type: slow, nodes: [0], factor: 185}
  - {at: 16399ms, for: 2337ms, type: slow, nodes: [0], factor: 914}
  - {at: 17039ms, for: 6469ms, type: slow, nodes: [0], factor: 13}
  - {at: 17826ms, type: crash, nodes: [2], restart_after: 6622ms}
  - {at: 27525ms, type: leave, nodes: [0], restart_after: 25442ms}
  - {at: 28093ms, type: crash, nodes: [1], restart_after: 5499ms, disk: stale}
  - {at: 33592ms, for: 23067ms, type: slow, nodes: [1], factor: 208}
  - {at: 27071125us, type: crash, nodes: [3], restart_after: 1071ms}
