# S3: request_id=3-0-520 ended 2.262 s after its start; expected at most 2 s
version: 1
name: small
seed: 80000020196
duration: 83s
cluster: {nodes: 9, machines: 9}
config: {membership.gossip_queue_limit: 4, registry.transfer_rate: 109KiB}
workload: {actors: 70, lifetime: 248s, rate: 16, lookup_rate: 8, zipf: 1.2, durable_share: 1, relay: {pairs: 37, rate: 11, stop_share: 0.002, idle_timeout: 510ms}}
expect: [outage, overload]
faults:
  - {at: 9243ms, for: 1327ms, type: loss, from: [6], rate: 1}
  - {at: 13465ms, type: crash, nodes: [8], restart_after: 4389ms}
  - {at: 17854ms, for: 6243ms, type: slow, nodes: [8], factor: 123}
  - {at: 6581ms, for: 19512ms, type: slow_handler, length: 343ms, busy_share: 0.9}
  - {at: 22498ms, for: 24911ms, type: blocked_port, from: ["0-3", 5], port: data}
  - {at: 6831ms, for: 1137ms, type: store_stall}
  - {at: 18241ms, for: 21ms, type: store_stall}
