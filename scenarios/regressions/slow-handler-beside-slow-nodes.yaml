# S6: name=session-5 did not answer node=1 (unknown); 10 requests on this path that began in one second ended as unknown during a planned move
version: 1
name: small
seed: 74000003526
duration: 66s
cluster: {nodes: 3, machines: 3}
network: {latency: 590us, jitter: 520us, loss: 0.01}
workload: {actors: 4, lifetime: 28s, rate: 61.5, lookup_rate: 6, fan_out: 2}
expect: [outage, overload]
faults:
  - {at: 4639ms, for: 1708ms, type: slow, nodes: [0], factor: 318}
  - {at: 22144ms, for: 7948ms, type: slow, nodes: [1], factor: 1028}
  - {at: 2281ms, for: 20724ms, type: slow_handler, length: 852ms, busy_share: 0.8}
