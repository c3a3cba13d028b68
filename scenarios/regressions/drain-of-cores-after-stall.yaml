# S6: the drain that began at time_ns=47457184134 failed, although another node could have taken its actors: another core cannot drain
version: 1
name: cores
seed: 41000004874
duration: 47s
cluster: {nodes: 8, machines: 4, node_cores: 4}
workload: {actors: 100, lifetime: 6s, local_share: 1, durable_share: 0.2, match: {size: 7, tick_rate: 2, placement: place_near}}
expect: [outage, overload]
faults:
  - {at: 29s, for: 1s, every: 777ms, type: leave, nodes: {random: 1}, restart_after: 300ms}
  - {at: 29511ms, for: 24s, every: 1338ms, type: leave, nodes: {random: 1}, restart_after: 100ms}
  - {at: 26s, for: 15s, type: store_stall}
