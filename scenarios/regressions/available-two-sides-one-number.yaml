# Two sides must not derive the same generation from one joiner's floor.
version: 1
name: available-two-sides-one-number
seed: 5120070619
duration: 120s
cluster: {nodes: 4, machines: 2}
network: {latency: 4139us, jitter: 25us, loss: 0.01, mtu: 1280}
config: {ownership.policy: available}
workload: {actors: 20, rate: 3}
expect: [outage, overload]
faults:
  - {at: 2252ms, type: leave, nodes: [0, "2-3"], restart_after: 27ms}
  - {at: 25796ms, type: crash, nodes: ["0-1"], restart_after: 1266ms}
  - {at: 26299ms, type: crash, nodes: [0, "2-3"], restart_after: 28751ms}
  - {at: 27881ms, for: 28356ms, type: loss, from: [3], to: ["1-2"], rate: 1}
  - {at: 55089190us, type: leave, nodes: ["2-3"], restart_after: 5568ms}
  - {at: 55089190us, type: crash, nodes: ["0-1", 3], restart_after: 29888ms, disk: stale}
