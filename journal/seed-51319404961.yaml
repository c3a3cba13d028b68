# S10: the one-way message_id=18-3-16 to name=relay-20 was neither handled nor dropped, and no node on its path had failed by time_ns=81437184134
version: 1
name: small
seed: 51319404961
duration: 85s
cluster: {nodes: 22, machines: 7}
config: {link.router_threshold: 0}
workload: {actors: 109, lifetime: 5s, rate: 0.5, lookup_rate: 0.25, local_share: 0.3, relay: {pairs: 25, rate: 6.75}}
expect: [outage, overload]
faults:
  - {at: 11518ms, type: leave, nodes: [1, "3-9", 14, 18], restart_after: 6734ms}
  - {at: 22436ms, type: wire, nodes: [2, 17], max_version: 5}
  - {at: 22436ms, type: leave, nodes: [2, 17], restart_after: 306ms}
  - {at: 22742ms, for: 26942ms, type: slow, nodes: [2, 17], factor: 27}
  - {at: 24773ms, type: leave, nodes: ["0-21"], restart_after: 756ms}
  - {at: 25185ms, type: wire, nodes: [2, 17], max_version: 4}
  - {at: 25185ms, type: leave, nodes: [2, 17], restart_after: 526ms}
  - {at: 25529ms, for: 23822ms, type: slow, nodes: ["0-21"], factor: 297}
  - {at: 28227ms, type: wire, nodes: all, max_version: 5}
  - {at: 28227ms, for: 12s, every: 1s, type: wire, nodes: {random: 1}, activate: 5}
  - {at: 28227ms, type: leave, nodes: ["3-4", 6, 8, "11-12"], restart_after: 309ms}
  - {at: 29116ms, type: clock, nodes: [2], wall_step: 5347s}
  - {at: 29362ms, type: leave, nodes: [5, "9-10", "14-15", 20], restart_after: 154ms}
  - {at: 31485ms, type: leave, nodes: [0, 2, 7, "17-19"], restart_after: 446ms}
  - {at: 33448ms, type: leave, nodes: [1, 13, 16, 21], restart_after: 849ms}
