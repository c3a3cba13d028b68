# A side without a quorum must not evict a member for reaching no quorum.
version: 1
name: small
seed: 8701502320
duration: 78s
cluster: {nodes: 46, machines: 9}
network: {latency: 149us, jitter: 104us}
config: {link.router_threshold: 0, ownership.policy: available}
workload: {actors: 1214, lifetime: 33s, rate: 0.25, lookup_rate: 0.25, payload: 1722B, local_share: 0.3}
expect: [outage, overload]
faults:
  - {at: 2558ms, for: 5955ms, every: 3497ms, type: crash, nodes: {random: 1}, restart_after: 4945ms}
  - {at: 3052ms, type: crash, nodes: ["21-25"], restart_after: 7873ms}
  - {at: 12865ms, type: pause, nodes: [6], length: 7908ms}
  - {at: 19452ms, type: pause, nodes: [45], length: 4297ms}
  - {at: 23298ms, for: 11251ms, type: loss, from: ["21-25"], to: [43], rate: 1}
  - {at: 23950ms, for: 17112ms, every: 3403ms, type: crash, nodes: {random: 1}, restart_after: 1148ms, disk: empty}
  - {at: 24413ms, type: crash, nodes: ["21-25"], restart_after: 1ms}
  - {at: 26520ms, type: crash, nodes: [3, 5, 7, 9, 12, "14-18", "21-22", "24-25", "28-30", 32, 34, 36, "38-39"], restart_after: 9721ms, disk: stale}
