# P5: name=session-3656 did not answer node=25 (unavailable); the last fault had been over 30 s before, at time_ns=38093184134
version: 1
name: small
seed: 51319400370
duration: 73s
cluster: {nodes: 40, machines: 2}
workload: {actors: 215, lifetime: 4s, rate: 1.25, lookup_rate: 0.25, zipf: 0.8, local_share: 1, match: {size: 6, tick_rate: 2, placement: place_near}, relay: {pairs: 25, rate: 3.5, stop_share: 0.5, idle_timeout: 886ms, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 2936ms, for: 8373ms, type: loss, from: [20], to: ["1-3", "5-6", "8-9", "11-12", 14, "16-18", "21-30", 34, "36-39"], rate: 1}
  - {at: 5760ms, type: wire, nodes: [17], max_version: 5}
  - {at: 5760ms, type: leave, nodes: [17], restart_after: 871ms}
  - {at: 6500ms, for: 13287ms, type: delay, latency: 0s, jitter: 242ms}
  - {at: 6500ms, for: 13287ms, every: 1319ms, type: leave, nodes: {random: 1}, restart_after: 693ms}
  - {at: 8134ms, type: wire, nodes: [17], max_version: 4}
  - {at: 8134ms, type: leave, nodes: [17], restart_after: 225ms}
  - {at: 8359ms, for: 28892ms, type: slow, nodes: [17], factor: 257}
  - {at: 10100ms, for: 5490ms, type: loss, to: ["20-39"], rate: 1}
  - {at: 10282ms, type: delay, latency: 93ms, jitter: 94ms}
  - {at: 10914ms, for: 327ms, type: duplicate, rate: 0.55}
  - {at: 12709ms, for: 8283ms, type: bandwidth, rate: 3258kbit}
  - {at: 12822ms, type: wire, nodes: all, max_version: 5}
  - {at: 12822ms, for: 12s, every: 1s, type: wire, nodes: {random: 1}, activate: 5}
  - {at: 12822ms, type: leave, nodes: ["3-4", 6, 14, 16, 18, 22, 25, 28, 30], restart_after: 684ms}
  - {at: 14235ms, type: leave, nodes: ["0-2", "7-8", 17, "23-24", 26, 34], restart_after: 463ms}
  - {at: 16230ms, type: leave, nodes: ["11-12", 15, "20-21", 27, "31-32", 35, 37], restart_after: 667ms}
  - {at: 18353ms, type: leave, nodes: [5, "9-10", 13, 19, 29, 33, 36, "38-39"], restart_after: 576ms}
  - {at: 19277ms, for: 8768ms, type: duplicate, from: ["20-39"], rate: 0.78}
  - {at: 19998ms, for: 4106ms, type: delay, from: [21], to: ["0-3", 5, "8-11", "13-16", "20-21", "23-36", "38-39"], latency: 325ms, jitter: 17ms}
  - {at: 23809ms, for: 1179ms, type: bandwidth, rate: 36307kbit}
  - {at: 1979ms, for: 8921ms, type: store_stall}
  - {at: 8218ms, for: 1769ms, type: store_stall}
  - {at: 14622ms, for: 379ms, type: store_stall}
