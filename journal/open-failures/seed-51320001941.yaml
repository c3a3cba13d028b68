# S9: the failover after the crash at time_ns=40608283134 took 7.9 s beside slow nodes; the limit is 7.0 s
version: 1
name: small
seed: 51320001941
duration: 81s
cluster: {nodes: 6, machines: 6}
config: {ownership.policy: available}
workload: {actors: 31, lifetime: 11s, rate: 4.75, lookup_rate: 2.25, local_share: 1, match: {size: 8, tick_rate: 27, placement: automatic}, relay: {pairs: 7, rate: 10, idle_timeout: 758ms, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 3075ms, for: 3650ms, type: bandwidth, rate: 4780kbit}
  - {at: 3796ms, type: leave, nodes: [5], restart_after: 5288ms}
  - {at: 3912ms, for: 13006ms, every: 1834ms, type: leave, nodes: {random: 1}, restart_after: 80ms}
  - {at: 4255ms, type: clock, nodes: [0, 2, 5], drift_ppm: 994}
  - {at: 4371ms, for: 3ms, type: corrupt, rate: 0.02}
  - {at: 7903ms, type: crash, nodes: [2], restart_after: 3016ms, disk: stale}
  - {at: 17852ms, type: crash, nodes: [5], restart_after: 16041ms, disk: stale}
  - {at: 20548ms, type: leave, nodes: [0], restart_after: 1ms}
  - {at: 20549ms, for: 12858ms, type: slow, nodes: [0], factor: 27}
  - {at: 22070ms, for: 1490ms, type: corrupt, from: [5], to: ["0-1", 5], rate: 0.05}
  - {at: 24196ms, type: crash, nodes: [4], restart_after: 651ms}
  - {at: 29860ms, type: crash, nodes: [5], restart_after: 4056ms, disk: stale}
  - {at: 33893ms, for: 12079ms, type: slow, nodes: [5], factor: 42}
  - {at: 4686ms, for: 1717ms, type: store_stall}
  - {at: 20234ms, for: 807ms, type: store_stall}
  - {at: 40306099us, type: crash, nodes: [0, "3-4"], restart_after: 5530ms, disk: stale}
