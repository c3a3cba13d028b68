# S10: the one-way message_id=22-0-238 to name=relay-6 was dropped by node=22 with reason=unavailable (no host took the message), which no fault explains
version: 1
name: small
seed: 93000000109
duration: 82s
cluster: {nodes: 30, machines: 7}
config: {ownership.policy: available}
workload: {actors: 1563, lifetime: 15s, rate: 1, lookup_rate: 1, zipf: 1.2, payload: 13086B, local_share: 0.3, durable_share: 1, relay: {pairs: 4, rate: 8, stop_share: 0.05}, alarm: {names: 6, rate: 2, failure_share: 0.2, idle_timeout: 405ms}}
expect: [outage, overload]
faults:
  - {at: 577ms, for: 1305ms, type: loss, from: [0, "3-6", "8-12", "16-22", "25-28"], rate: 0.03}
  - {at: 4062ms, for: 13110ms, type: loss, rate: 0.39}
  - {at: 4062ms, for: 13110ms, every: 1232ms, type: crash, nodes: {random: 1}, restart_after: 1091ms, disk: stale}
  - {at: 6993ms, for: 273ms, type: loss, rate: 0.13}
  - {at: 17007ms, for: 987ms, type: corrupt, from: ["22-25"], rate: 0.36}
  - {at: 17969ms, for: 1810ms, type: loss, from: ["9-12"], to: [23], rate: 1}
  - {at: 14510ms, for: 18632ms, type: blocked_port, to: [6, 16, 23, 29], port: data}
  - {at: 28238ms, for: 18715ms, type: slow_handler, length: 339ms, busy_share: 0.8}
