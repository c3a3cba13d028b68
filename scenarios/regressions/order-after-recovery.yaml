# S3: request_id=0-1-180 was handled by activation=1:281818574094363 (name=session-21, counter=9) after the later request_id=0-1-187
version: 1
name: small
seed: 2142
duration: 16s
cluster: {nodes: 2, machines: 2}
network: {latency: 152us, jitter: 2322us, loss: 0.03}
workload: {actors: 29, rate: 24, lookup_rate: 24, payload: 1485B}
faults:
  - {at: 7s, type: leave, nodes: ["0-1"], restart_after: 1s}
  - {at: 11565ms, for: 4s, type: delay, from: ["0-1"], latency: 1ms, jitter: 2986ms}
