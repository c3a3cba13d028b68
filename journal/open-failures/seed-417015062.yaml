# P4: the lookup of name=session-14 that node=3 began at time_ns=42397515260 returned owner=3 incarnation=(1, 0), which the caller knew to be dead
version: 1
name: small
seed: 417015062
duration: 61s
cluster: {nodes: 4, machines: 2}
network: {latency: 957us, jitter: 383us, mtu: 1280}
workload: {actors: 5, lifetime: 26s, rate: 44, lookup_rate: 4.25, payload: 1985B}
expect: [outage, overload]
faults:
  - {at: 3668ms, for: 7683ms, type: delay, latency: 0s, jitter: 329ms}
  - {at: 3668ms, for: 7683ms, every: 1851ms, type: crash, nodes: {random: 1}, restart_after: 1800ms, disk: stale}
  - {at: 3822ms, type: pause, nodes: ["0-3"], length: 21571ms}
  - {at: 4335ms, for: 985ms, type: slow, nodes: [0], factor: 135}
  - {at: 6036ms, type: slow, nodes: [3], factor: 1407}
  - {at: 13118ms, type: leave, nodes: [0], restart_after: 5571ms}
  - {at: 13522ms, for: 3301ms, type: slow, nodes: [2], factor: 7}
