# S6: name=session-28 did not answer node=2 (unknown); 1 requests on this path that began in one second ended as unknown during a planned move
version: 1
name: small
seed: 73000004836
duration: 95s
cluster: {nodes: 5, machines: 5}
network: {latency: 715us, jitter: 300us, mtu: 1280}
workload: {actors: 270, rate: 5, lookup_rate: 5, zipf: 0.8, local_share: 0.3}
expect: [outage, overload]
faults:
  - {at: 2104ms, for: 5792ms, type: delay, latency: 0s, jitter: 130ms}
  - {at: 2104ms, for: 5792ms, every: 744ms, type: leave, nodes: {random: 1}, restart_after: 785ms}
  - {at: 11813ms, for: 47669ms, type: partition, groups: [[3], [2, 4]]}
  - {at: 11813ms, for: 47669ms, type: partition, groups: [[1], [0, 2, 4]]}
