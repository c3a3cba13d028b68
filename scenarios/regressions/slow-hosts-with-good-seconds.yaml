# Slow hosts make progress in a few seconds, which must not clear their impairment.
version: 1
name: slow-hosts-with-good-seconds
seed: 417017091
duration: 106s
cluster: {nodes: 7, machines: 7}
workload: {actors: 9, rate: 47.25, lookup_rate: 4.5, zipf: 1.2, payload: 1601B, fan_out: 1, local_share: 1}
expect: [outage, overload]
faults:
  - {at: 5898ms, for: 5451ms, type: delay, latency: 3ms, jitter: 203ms}
  - {at: 22092ms, for: 48840ms, type: slow, nodes: [4, 6], factor: 1073}
  - {at: 4105ms, for: 7840ms, type: loss, from: [0], rate: 1}
