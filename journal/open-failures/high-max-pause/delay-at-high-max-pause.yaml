version: 1
name: delay-at-high-max-pause
seed: 39000000796
duration: 17s
cluster: {nodes: 7, machines: 7}
network: {latency: 918us, jitter: 17us}
config: {cluster.max_pause: 4666ms}
workload: {actors: 1, lookup_rate: 4}
expect: [outage, overload]
faults:
  - {at: 1s, for: 10s, type: delay, to: [4], latency: 7s, jitter: 0s}
