# S3: request_id=3-0-99 ended 2.262 s after its start; expected at most 2 s
version: 1
name: slow-handler-delays-timeouts
seed: 2
duration: 20s
cluster: {nodes: 5}
workload: {actors: 60, rate: 20}
expect: [outage, overload]
faults:
  - {at: 3s, for: 10s, type: delay, latency: 0s, jitter: 950ms}
  - {at: 5s, for: 1s, type: slow_handler, length: 948ms, busy_share: 0.9}
