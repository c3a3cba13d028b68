# A leader behind a long delay must not keep cancelling the census of a member that hears only it.
version: 1
name: census-beside-delayed-leader
seed: 11080001985
duration: 105s
cluster: {nodes: 6, machines: 6}
network: {latency: 96us, jitter: 20us}
config: {ownership.policy: exclusive}
workload: {actors: 150, rate: 19.25, lookup_rate: 19.25, zipf: 0.8, payload: 4849B, fan_out: 1, durable_share: 0.2}
expect: [outage, overload]
faults:
  - {at: 16062ms, type: crash, nodes: [0, 2], restart_after: 628ms}
  - {at: 24196ms, for: 44984ms, type: loss, from: [0, "3-5"], to: [2], rate: 1}
  - {at: 24392851us, type: delay, to: [1], latency: 533ms, jitter: 85ms}
