# Hosts behind a long delay must stay out of the view.
version: 1
name: delayed-hosts-return-1
seed: 417002083
duration: 87s
cluster: {nodes: 42, machines: 4}
network: {latency: 212us, jitter: 510us, loss: 0.03}
workload: {actors: 111, lifetime: 37s, rate: 0.5, lookup_rate: 0.25, fan_out: 1, durable_share: 1, match: {size: 4, tick_rate: 2, placement: automatic}}
expect: [outage, overload]
faults:
  - {at: 17120ms, for: 34776ms, type: delay, to: [0, 2, 4, 8, "11-12", 14, 18, 22, 24, 31, 35, 39], latency: 1057ms, jitter: 372ms}
