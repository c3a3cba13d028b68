# Members whose control loops fall behind must not hold up one view after another.
version: 1
name: starved-members-fail-in-turn
seed: 8700005351
duration: 69s
cluster: {nodes: 48, machines: 48}
workload: {actors: 116, lifetime: 270s, rate: 1.25, lookup_rate: 0.5, zipf: 1.2, local_share: 0.3, durable_share: 0.2, relay: {pairs: 4, rate: 4.75, stop_share: 0.5, idle_timeout: 7ms}}
expect: [outage, overload]
faults:
  - {at: 7520ms, type: crash, nodes: [1, "3-4", 6, 8, 10, "14-17", 20, 23, 27, 30, 34, "36-37", "39-40", 42, "44-47"], restart_after: 26068ms}
  - {at: 13512ms, type: crash, nodes: [1, 22], restart_after: 6627ms, disk: empty}
  - {at: 16522ms, type: crash, nodes: [42], restart_after: 375ms, disk: stale}
  - {at: 17078ms, type: slow, nodes: ["0-1", 3, "8-9", "13-16", 18, 21, "23-24", "27-30", 32, 34, 36, "40-42", 46], factor: 1933}
