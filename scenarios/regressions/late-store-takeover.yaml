# The inspection of a crashed recovery reaches the store last, so its successor must take it over again.
version: 1
name: late-store-takeover
seed: 40000001367
duration: 45s
cluster: {nodes: 2, machines: 2}
workload: {relay: {pairs: 10, rate: 27.5, stop_share: 0.002, idle_timeout: 631ms, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 1s, for: 7s, every: 379ms, type: crash, nodes: {random: 1}, restart_after: 1s, disk: stale}
  - {at: 3s, for: 7s, type: store_stall}
