# S1: node=1 name=session-195: handled tick=4 of fencing_token=97491272476 after tick=8 of fencing_token=97491272906
version: 1
name: small
seed: 13
duration: 45s
cluster: {nodes: 2, machines: 2}
network: {latency: 4026us, jitter: 79us, loss: 0.03, mtu: 1280}
workload: {actors: 129, lifetime: 4s, rate: 71.5, lookup_rate: 35.5, zipf: 0.8, local_share: 1, durable_share: 1, match: {size: 1, tick_rate: 2, placement: place_near}}
expect: [outage, overload]
faults:
  - {at: 1757ms, for: 9600ms, type: loss, to: [0], rate: 1, min_size: 103B}
