# Two holders have a record that says "discard" at the stop, and count as survivors.
version: 1
name: full-stop-after-move
seed: 8200050183
duration: 32s
cluster: {nodes: 18, machines: 9, zones: 3}
network: {latency: 389us, jitter: 15us}
config: {link.router_threshold: 0}
workload: {actors: 48, lifetime: 40s, rate: 3, lookup_rate: 0.5, match: {size: 2, tick_rate: 5, placement: place_near, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 12063ms, for: 23ms, type: delay, from: [2, 5, 7, 9, 11, "13-14", 17], to: ["0-2", 6, "8-9", "11-13", "15-17"], latency: 37ms, jitter: 172ms}
  - {at: 13049ms, for: 49364ms, type: delay, to: [17], latency: 1047ms, jitter: 135ms}
  - {at: 17965ms, for: 3795ms, type: store_stall}
  - {at: 13878ms, type: leave, nodes: all, restart_after: 3274ms, force: true, timeout: 880ms}
