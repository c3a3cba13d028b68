# A message on a delayed link arrived after its route had left the cache and its actor had moved.
version: 1
name: evicted-route-overtaken
seed: 740829
duration: 85s
cluster: {nodes: 7, machines: 2}
config: {link.router_threshold: 0, routing.cache_size: 2}
workload: {actors: 159, lifetime: 90s, rate: 8.75, zipf: 1.2, local_share: 1}
expect: [outage, overload]
faults:
  - {at: 12544ms, for: 40369ms, type: delay, from: ["0-1"], latency: 1034ms, jitter: 126ms}
  - {at: 9877ms, type: leave, nodes: [0], restart_after: 14094ms}
