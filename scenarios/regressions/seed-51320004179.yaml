# S9: the failover after the crash at time_ns=7707184134 took 12.4 s beside slow nodes; the limit is 7.0 s
version: 1
name: small
seed: 51320004179
duration: 64s
cluster: {nodes: 12, machines: 6}
network: {latency: 1275us, jitter: 24us, mtu: 1280}
config: {ownership.policy: available}
workload: {actors: 249, lifetime: 28s, rate: 12.25, lookup_rate: 4, local_share: 1, durable_share: 1}
expect: [outage, overload]
faults:
  - {at: 3182ms, for: 25178ms, type: slow, nodes: ["0-1", 3, "6-7", 11], factor: 8}
  - {at: 7205ms, type: clock, nodes: ["0-11"], wall_step: -1096s}
  - {at: 7244ms, type: crash, nodes: [0, "2-9", 11], restart_after: 2083ms}
  - {at: 13102ms, type: clock, nodes: [0, "2-9", 11], drift_ppm: 268}
  - {at: 17487071us, for: 1839ms, type: loss, to: [5], rate: 1}
