# S3: request_id=3-4-427 ended 2.518 s after its start; expected at most 2 s
version: 1
name: small
seed: 76000101797
duration: 76s
cluster: {nodes: 4, machines: 2}
network: {latency: 438us, jitter: 1544us, loss: 0.01}
config: {ownership.policy: available}
workload: {actors: 127, rate: 22.5, lookup_rate: 22.5, zipf: 0.8, durable_share: 0.2}
expect: [outage, overload]
faults:
  - {at: 11286ms, for: 7343ms, every: 366ms, type: leave, nodes: {random: 2}, restart_after: 63ms}
  - {at: 12690ms, for: 16779ms, type: slow_handler, length: 841ms, busy_share: 0.4}
  - {at: 23255ms, for: 17022ms, type: blocked_port, to: ["0-3"], port: data}
  - {at: 24799ms, for: 10895ms, type: store_stall}
  - {at: 24993ms, for: 790ms, type: store_stall}
