# S7: a lasting delay of 413 ms applied to each of three routed hops, so calls missed their deadline.
version: 1
name: delay-on-routed-hops-2
seed: 316453
duration: 65s
cluster: {nodes: 24, machines: 8}
config: {link.router_threshold: 0}
workload: {actors: 76, rate: 1.5, lookup_rate: 1.5, zipf: 1.2, fan_out: 1, local_share: 1}
expect: [outage, overload]
faults:
  - {at: 2343ms, for: 26890ms, type: delay, from: [15], to: ["0-7", "9-23"], latency: 28ms, jitter: 2108ms}
  - {at: 3441ms, type: delay, to: ["0-23"], latency: 413ms, jitter: 48ms}
  - {at: 8375ms, for: 7217ms, type: slow, nodes: ["0-7", "10-11", "14-20", "22-23"], factor: 2}
  - {at: 18534ms, for: 7857ms, type: loss, rate: 0.25}
  - {at: 18534ms, for: 7857ms, every: 589ms, type: crash, nodes: {random: 1}, restart_after: 389ms, disk: stale}
