# S9: in the next 3 s, 2 of the 370 traced requests between nodes that were neither slow nor returning failed
version: 1
name: small
seed: 51319704399
duration: 82s
cluster: {nodes: 41, machines: 20}
network: {latency: 579us, jitter: 46us}
workload: {actors: 114, rate: 3.25, lookup_rate: 1.5, payload: 2979B}
expect: [outage, overload]
faults:
  - {at: 1481ms, type: leave, nodes: ["23-24"], restart_after: 9153ms}
  - {at: 5162ms, for: 6321ms, type: bandwidth, rate: 296kbit}
  - {at: 27907ms, type: wire, nodes: ["7-8"], max_version: 7}
  - {at: 27907ms, type: leave, nodes: ["7-8"], restart_after: 735ms}
  - {at: 28642ms, for: 17515ms, type: slow, nodes: ["7-8"], factor: 11}
  - {at: 29732ms, for: 4786ms, type: bandwidth, rate: 2303kbit}
  - {at: 30787ms, type: wire, nodes: ["7-8"], max_version: 6}
  - {at: 30787ms, type: leave, nodes: ["7-8"], restart_after: 719ms}
  - {at: 32431ms, type: wire, nodes: all, max_version: 7}
  - {at: 32431ms, for: 12s, every: 1s, type: wire, nodes: {random: 1}, activate: 7}
  - {at: 32431ms, type: leave, nodes: [1, 5, 8, 13, 16, 23, "29-30", 32, 34, 39], restart_after: 627ms}
  - {at: 34856ms, type: leave, nodes: [3, 10, 14, 17, 20, 25, 31, 33, "36-37", 40], restart_after: 537ms}
  - {at: 37061ms, type: leave, nodes: [2, "6-7", "11-12", 15, 19, 21, 24, 26, 38], restart_after: 886ms}
  - {at: 39111ms, type: leave, nodes: [0, 4, 9, 18, 22, "27-28", 35], restart_after: 880ms}
